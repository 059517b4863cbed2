add_library(farlist_recovery STATIC
  chronicle.cc
  draft.cc
  home_recovery.cc
  members.cc
  plan.cc
  recovery.cc
  reports.cc
  salvage.cc)
target_link_libraries(farlist_recovery
  PUBLIC farlist_client farlist_membership
  PRIVATE absl::strings)
