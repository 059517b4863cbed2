farlist_test(list_test SOURCES name_test.cc traffic_test.cc unlinker_test.cc LIBRARIES farlist_list)
