add_library(farlist_slots STATIC
  allocator.cc block_scan.cc eras.cc fan.cc locality.cc new_entry.cc)
target_link_libraries(farlist_slots PUBLIC farlist_mirror)
