add_library(disk_rig STATIC desk.cc faulty_drive.cc)
target_include_directories(disk_rig PUBLIC ..)
target_link_libraries(disk_rig PUBLIC farlist_disk)

farlist_test(disk_test SOURCES format_test.cc log_test.cc restart_test.cc vote_log_test.cc
  LIBRARIES disk_rig)
target_compile_definitions(disk_test PRIVATE SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/samples")

# `.ci/run fuzz` builds and runs it.
if(FARLIST_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(disk_fuzz disk_fuzz.cc)
  target_link_libraries(disk_fuzz PRIVATE disk_rig)
  target_link_options(disk_fuzz PRIVATE -fsanitize=fuzzer)
endif()
