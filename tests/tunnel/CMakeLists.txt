farlist_test(tunnel_test SOURCES scene_test.cc tunnel_test.cc LIBRARIES tunnel SHARDS 4)
target_compile_definitions(tunnel_test PRIVATE WORKLOADS="${PROJECT_SOURCE_DIR}/workloads")
may_fail(tunnel_test BusyList.DISABLED_FailsNoUpdateBesideASlowMachine "updates have failed")
may_fail(tunnel_test BusyList.DISABLED_FailsNoUpdateFromAColdStartOnASlowNetwork
  "updates have failed")
may_fail(tunnel_test BusyList.DISABLED_IsWalkedInTimeByASlowMachine "walks took seconds")
expected_to_fail(tunnel_test StarvedCluster.DISABLED_FailsNoCallTenSecondsAfterAFault
  "calls still fail")
expected_to_fail(tunnel_test BusyList.DISABLED_NoFillIsSlowedByFansThatRestingOrdersHadHidden
  "fills were slow")
