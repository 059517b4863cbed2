add_library(farlist_cluster STATIC
  local_etcd.cc
  process.cc)
target_link_libraries(farlist_cluster PUBLIC farlist_directory PRIVATE absl::cleanup absl::strings)
