add_library(farlist_list STATIC
  amender.cc front.cc outcomes.cc taker.cc
  calls.cc carrier.cc catalogue.cc clearer.cc closer.cc gap.cc harris.cc lifter.cc paces.cc
  paver.cc recent.cc
  dropper.cc emptier.cc name.cc quarantine.cc sightings.cc
  search.cc traffic.cc trawl.cc unlinker.cc walk.cc walk_flights.cc walk_hints.cc walk_patches.cc
  walk_trails.cc walker.cc)
target_link_libraries(farlist_list PUBLIC farlist_index)
