add_library(farlist_membership STATIC
  beat_log.cc
  electorate.cc
  fate.cc
  keeper.cc
  lease.cc
  lease_record.cc
  life_lock.cc
  plea.cc
  quorums.cc
  resumption.cc
  seating.cc
  slow_witnesses.cc
  testimony.cc
  vouchers.cc
  waiting.cc)
target_link_libraries(farlist_membership PUBLIC farlist_directory PRIVATE farlist_disk absl::strings)
