add_library(farlist_list STATIC
  amender.cc calls.cc carrier.cc catalogue.cc clearer.cc closer.cc dropper.cc emptier.cc
  fan_draft.cc front.cc gap.cc harris.cc intake.cc lifter.cc marked_runs.cc name.cc
  outcomes.cc outset.cc paces.cc paver.cc
  quarantine.cc recent.cc search.cc spines.cc take_lines.cc taker.cc traffic.cc trains.cc trawl.cc
  unlinker.cc walk.cc walk_flights.cc walk_hints.cc walk_patches.cc walk_trails.cc walker.cc
  wholeness.cc)
target_link_libraries(farlist_list PUBLIC farlist_index)
