# The trader sees farlist as a user does, through the shared library. The judge does not see it at all.
add_executable(outside_trader trader.cc registrar.cc)
target_link_libraries(outside_trader PRIVATE farlist_library)

add_executable(outside_judge judge.cc key_history.cc)
target_link_libraries(outside_judge PRIVATE fmt::fmt Threads::Threads)
