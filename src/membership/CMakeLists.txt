add_library(farlist_membership STATIC
  fate.cc
  keeper.cc
  lease.cc
  lease_record.cc
  life_lock.cc
  memento.cc
  quorums.cc
  seating.cc
  testimony.cc
  vouchers.cc)
target_link_libraries(farlist_membership PUBLIC farlist_directory PRIVATE absl::strings)
