#!/bin/bash
# fails_with_some_seed.sh PROGRAM FILTER COMPLAINT
#
# For a story of a known issue that only some timings show. It succeeds at the first seed with which
# the story fails just once, and with those words.
readonly program=$1 filter=$2 complaint=$3 seeds=16

for ((seed = 0; seed < seeds; ++seed)); do
  said=$("$program" --gtest_also_run_disabled_tests --gtest_filter="$filter" --gtest_random_seed=$seed 2>&1)
  [[ $said == *"PASSED  ] 1 test"* ]] && continue
  echo "$said"
  [[ $said == *": Failure"*"$complaint"*" 1 FAILED TEST"* && $said != *": Failure"*": Failure"* ]]
  exit
done
echo "$filter passes with $seeds seeds. If it is mended, make it a plain test, and remove its known issue."
exit 1
