farlist_test(log_test SOURCES log_test.cc LIBRARIES farlist_base)
