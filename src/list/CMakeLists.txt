add_library(farlist_list STATIC
  calls.cc catalogue.cc harris.cc recent.cc search.cc unlinker.cc walker.cc)
target_link_libraries(farlist_list PUBLIC farlist_index)
