add_library(farlist_slots STATIC allocator.cc block_scan.cc eras.cc locality.cc new_entry.cc)
target_link_libraries(farlist_slots PUBLIC farlist_mirror)
