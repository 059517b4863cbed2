farlist_test(slots_test SOURCES words_test.cc LIBRARIES farlist_slots)
