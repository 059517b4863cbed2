farlist_test(recovery_test
  SOURCES home_recovery_test.cc plan_test.cc reports_test.cc
  LIBRARIES farlist_recovery)
