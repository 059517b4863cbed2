add_library(farlist_batch STATIC batch_job.cc batch_plan.cc leg.cc matcher.cc sweep_plan.cc tries.cc)
target_link_libraries(farlist_batch PUBLIC farlist_list)
