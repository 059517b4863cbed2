add_library(farlist_status STATIC
  census.cc
  health.cc
  status.cc
  vitals.cc)
target_link_libraries(farlist_status
  PUBLIC farlist_local
  PRIVATE absl::cleanup absl::strings)
