farlist_test(slots_test SOURCES fan_test.cc words_test.cc LIBRARIES farlist_slots)
