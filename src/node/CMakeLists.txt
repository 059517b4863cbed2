add_library(farlist_node STATIC
  archive.cc
  bulletin.cc
  departure.cc
  departure_rule.cc
  handover.cc
  log_owner.cc
  lookout.cc
  node.cc
  readiness.cc
  storage.cc
  succession.cc
  vote_folder.cc)
target_link_libraries(farlist_node
  PUBLIC farlist_cluster farlist_disk
  PRIVATE absl::cleanup absl::strings)
