find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

add_library(farlist_directory STATIC
  cluster_directory.cc
  embedded_store.cc
  etcd_client.cc
  etcd_store.cc
  location.cc
  process_identity.cc
  records.cc
  runners.cc)
target_link_libraries(farlist_directory
  PUBLIC farlist_base
  PRIVATE absl::cleanup absl::strings nlohmann_json::nlohmann_json PkgConfig::httplib)
