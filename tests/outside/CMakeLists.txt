# The trader sees farlist as a user does, through the shared library. The judge does not see it at all.
add_executable(outside_trader trader.cc clerk.cc day_trader.cc registrar.cc)
target_link_libraries(outside_trader PRIVATE farlist_library)

add_executable(outside_judge judge.cc census.cc claims.cc key_history.cc lives.cc)
target_link_libraries(outside_judge PRIVATE fmt::fmt Threads::Threads)
