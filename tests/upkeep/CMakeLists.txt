farlist_test(upkeep_test SOURCES relief_test.cc LIBRARIES farlist_upkeep)
