find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)

add_library(farlist_disk STATIC
  chronicle_file.cc
  data_folder.cc
  drive.cc
  format.cc
  group_builder.cc
  log.cc
  reader.cc
  restart.cc
  scribe.cc
  vote_log.cc)
target_link_libraries(farlist_disk PUBLIC farlist_server)
target_include_directories(farlist_disk SYSTEM PRIVATE ${XXHASH_INCLUDE_DIR})
