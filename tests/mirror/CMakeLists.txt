farlist_test(mirror_test SOURCES messenger_test.cc region_key_test.cc LIBRARIES farlist_mirror)
