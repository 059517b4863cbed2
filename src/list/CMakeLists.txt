add_library(farlist_list STATIC
  calls.cc catalogue.cc harris.cc lifter.cc paver.cc recent.cc search.cc traffic.cc unlinker.cc
  walker.cc)
target_link_libraries(farlist_list PUBLIC farlist_index)
