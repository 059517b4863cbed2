farlist_test(batch_test SOURCES batch_plan_test.cc stance_test.cc LIBRARIES farlist_batch)
