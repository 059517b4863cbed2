farlist_test(placement_test SOURCES planner_test.cc LIBRARIES farlist_placement)
expected_to_fail(placement_test Capacity.DISABLED_LateSuccessorOfASmallMachineHasRoomForEveryStandby
  "some homes get no standby")
expected_to_fail(placement_test Capacity.DISABLED_EarlySuccessorHasRoomForEveryStandby
  "some homes get no standby")
