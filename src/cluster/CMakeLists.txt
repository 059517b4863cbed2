add_library(farlist_cluster STATIC
  audit.cc
  cluster_spec.cc
  folder.cc
  founding.cc
  host_limits.cc
  janitor.cc
  launcher.cc
  local_cluster.cc
  local_etcd.cc
  node.cc
  observer.cc
  panel.cc
  picture.cc
  process.cc
  survey.cc)
target_link_libraries(farlist_cluster
  PUBLIC farlist_client absl::flat_hash_map absl::flat_hash_set
  PRIVATE absl::cleanup absl::strings)
