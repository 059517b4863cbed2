add_library(farlist_dump STATIC dump_file.cc restore.cc take_dump.cc)
target_link_libraries(farlist_dump PUBLIC farlist_engine PRIVATE ${SODIUM_LIBRARY})
