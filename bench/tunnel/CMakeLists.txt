add_library(tunnel STATIC
  ../cost/client.cc chores.cc mail.cc network.cc playback.cc process.cc scene.cc
  tally.cc tracer.cc tunnel.cc weather.cc)
target_include_directories(tunnel PUBLIC ..)
target_link_libraries(tunnel
  PUBLIC floor_replay floor_workers
  PRIVATE farlist_server absl::btree absl::flat_hash_map absl::node_hash_map)

add_executable(wind_tunnel main.cc)
target_compile_options(wind_tunnel PRIVATE -O1)
target_link_libraries(wind_tunnel PRIVATE tunnel farlist_command_parts)
