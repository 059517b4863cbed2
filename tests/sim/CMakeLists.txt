find_package(CLI11 REQUIRED)

set(SIM_SOURCES
  audit.cc caller.cc history.cc linearizability.cc market.cc monitor.cc network.cc node.cc plan.cc
  fan_monitor.cc
  process.cc registry.cc saboteur.cc schedule.cc scribble.cc timeline.cc world.cc)

# simulator(NAME ENGINE) makes the library NAME and the program farlist_NAME.
function(simulator name engine)
  add_library(${name} STATIC ${SIM_SOURCES})
  target_include_directories(${name} PUBLIC ..)
  target_link_libraries(${name} PUBLIC ${engine} farlist_server absl::flat_hash_map)
  add_executable(farlist_${name} main.cc)
  target_link_libraries(farlist_${name} PRIVATE ${name} CLI11::CLI11)
  add_test(NAME ${name} COMMAND farlist_${name} --from 0 --schedules 2000 --threads 2)
endfunction()

# The same sources once more, with tags that wrap, pages that split and fans that run out all the time.
add_library(narrow_engine STATIC)
foreach(layer farlist_runtime farlist_mirror farlist_slots farlist_index farlist_list farlist_upkeep
              farlist_engine)
  get_target_property(folder ${layer} SOURCE_DIR)
  get_target_property(sources ${layer} SOURCES)
  list(TRANSFORM sources PREPEND ${folder}/)
  target_sources(narrow_engine PRIVATE ${sources})
  get_target_property(libraries ${layer} LINK_LIBRARIES)
  list(FILTER libraries EXCLUDE REGEX "^farlist_")
  target_link_libraries(narrow_engine PUBLIC farlist_base ${libraries})
endforeach()
target_compile_definitions(narrow_engine PUBLIC
  FARLIST_VERSION_BITS=5 FARLIST_GENERATION_BITS=3
  FARLIST_PAGE_CELL_WORDS=16 FARLIST_STONES=12)

simulator(sim farlist_engine)
simulator(sim_narrow narrow_engine)

# Only that each edit still applies. .ci/run builds and runs them.
add_test(NAME safeguards COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/safeguards.py --dry-run)

farlist_test(story_test
  SOURCES crash_test.cc era_test.cc bootstrap_test.cc hot_spot_test.cc index_pages_test.cc
          fan_test.cc mirror_test.cc paver_test.cc repair_test.cc
          search_test.cc shortcut_test.cc simulator_test.cc slow_link_test.cc story.cc
          standby_test.cc sweep_test.cc upkeep_test.cc
  LIBRARIES sim floor_workload)
