farlist_test(directory_test
  SOURCES backends.cc directory_test.cc store_test.cc
  LIBRARIES farlist_cluster)
