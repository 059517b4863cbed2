farlist_test(recovery_test SOURCES plan_test.cc reports_test.cc LIBRARIES farlist_recovery)
