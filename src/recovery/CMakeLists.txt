# The part that works on the nodes' memory, and so runs in the simulator.
add_library(farlist_salvage STATIC plan.cc salvage.cc)
target_link_libraries(farlist_salvage PUBLIC farlist_mirror)

add_library(farlist_recovery STATIC
  chronicle.cc
  draft.cc
  from_host.cc
  home_recovery.cc
  members.cc
  recovery.cc
  reports.cc)
target_link_libraries(farlist_recovery
  PUBLIC farlist_client farlist_membership farlist_salvage
  PRIVATE absl::strings)
