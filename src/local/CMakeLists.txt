find_package(OpenSSL 3.0 REQUIRED)

add_library(farlist_local STATIC
  etcd_gate.cc
  etcd_tls.cc
  host_limits.cc
  launcher.cc
  local_cluster.cc
  local_etcd.cc
  ports.cc
  private_network.cc
  revival.cc
  shared_files.cc)
target_link_libraries(farlist_local
  PUBLIC farlist_node
  PRIVATE absl::cleanup absl::strings OpenSSL::SSL)
