find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(witness_sim STATIC
  ../timeline.cc
  cluster.cc demands.cc disk.cc durable_node.cc etcd.cc judge.cc network.cc node.cc process.cc saboteur.cc schedule.cc
  stage.cc)
target_include_directories(witness_sim PUBLIC ../..)
target_link_libraries(witness_sim PUBLIC disk_rig farlist_membership nlohmann_json::nlohmann_json
  PRIVATE absl::strings)

add_executable(farlist_witness_sim main.cc)
target_link_libraries(farlist_witness_sim PRIVATE witness_sim CLI11::CLI11)

farlist_test(witness_story_test
  SOURCES batches_test.cc copies_test.cc council_test.cc disks_test.cc lease_test.cc limits_test.cc
    reboots_test.cc recover_test.cc reloads_test.cc seats_test.cc slow_witnesses_test.cc
  LIBRARIES witness_sim farlist_recovery)
expected_to_fail(witness_story_test Limits.DISABLED_RestoreAsTheDeputyFallsSilentUndoesNoWrite
  "answers lack an acknowledged write")
expected_to_fail(witness_story_test
  Limits.DISABLED_NodesThatAreRestoredTogetherAnswerNobodyBeforeTheyAskEtcd
  "the node answers from its old memory")
expected_to_fail(witness_story_test Limits.DISABLED_CopiesOfAllDisksLeaveNoOriginalServingThatIsCutOff
  "the original and its copy both serve")
expected_to_fail(witness_story_test Limits.DISABLED_OneOfThreeMachinesFailsWithoutAWaitForEtcd
  "a healthy node does not answer")
expected_to_fail(witness_story_test Limits.DISABLED_NodesThatAreRestoredTogetherByAMomentNoticeIt
  "the node answers from its old memory")
expected_to_fail(witness_story_test
  Limits.DISABLED_NodeThatIsClonedWithItsWitnessesAnswersNobodyBeforeItAsksEtcd
  "the clone answers from its old memory")
likely_to_fail(witness_story_test Limits.DISABLED_DisksThatAreRestoredWithEtcdDoNotMakeThatCount
  "a client believes the old etcd")
expected_to_fail(witness_story_test
  Limits.DISABLED_OriginalThatItsCloneHasReplacedKeepsNoRetiredNodeServing
  "a retired node answers")
expected_to_fail(witness_story_test Reboots.DISABLED_NodeThatIsKilledAsItRecordsItsEndMakesNoOldEtcdCount
  "of etcd is believed, which lacks")
expected_to_fail(witness_story_test Limits.DISABLED_ClientThatAloneSawAWriteTakesTheEtcdThatHasLostIt
  "the client refuses a current etcd")
expected_to_fail(witness_story_test Limits.DISABLED_OneOfTwoMachinesServesWhileTheOtherIsSilent
  "a healthy node does not answer")
expected_to_fail(witness_story_test Limits.DISABLED_NodeServesWhileMostMachinesAnswerThoughMostOfItsWitnessesDoNot
  "a healthy node does not answer")
likely_to_fail(witness_story_test Limits.DISABLED_RepairsGoOnWhileMostMachinesAnswerThoughMostOfTheCouncilDoesNot
  "no write counts")

# From fresh seeds after each change. The log says which, and `--replay SEED` repeats a failure.
if(FARLIST_SANITIZERS)
  seeded_test(witness_sim farlist_witness_sim --schedules 40 --from {seed}000000000)
else()
  foreach(part RANGE 2)
    seeded_test(witness_sim_${part} farlist_witness_sim --schedules 600 --from {seed}000000000)
  endforeach()
endif()
