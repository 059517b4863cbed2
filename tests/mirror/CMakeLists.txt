farlist_test(mirror_test SOURCES region_key_test.cc LIBRARIES farlist_mirror)
