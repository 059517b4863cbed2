# How .ci/run runs its stages side by side. A stage NAME is the function stage_NAME. When it has ended,
# the file $LOGS/NAME.result holds its line of the report.

readonly LOGS=build/ci
readonly FEWEST_CORES_TO_SHARE=8
read -ra CORES <<<"$(/usr/bin/python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')"
reserved=("${CORES[@]}")  # For the timed stages.
lanes=()   # The process of each.
stages=()  # All that have been begun or queued.
mkdir -p $LOGS
rm -f $LOGS/*.result

# Succeeds if the stage has passed.
await_stage() {
  until [[ -s $LOGS/$1.result ]]; do sleep 1; done
  grep -q '^passed' "$LOGS/$1.result"
}

# The processor time of the children that a process has waited for, in seconds. That leaves out daemons.
time_of_children() { awk '{ print int(($16 + $17) / 100) }' "/proc/$1/stat"; }

run_stage() {
  local build began used outcome=passed self=$BASHPID
  build=$(build_for "$1")
  if [[ $build ]] && ! await_stage "$build"; then outcome=SKIPPED; fi
  began=$SECONDS
  used=$(time_of_children "$self")
  if [[ $outcome == passed ]]; then
    # In the background, because bash would ignore `set -e` in a function that `||` follows.
    "stage_$1" >"$LOGS/$1.log" 2>&1 &
    wait $! || outcome=FAILED
  fi
  used=$(($(time_of_children "$self") - used))
  printf '%-7s %-20s %5d s, from %4d to %4d, with %5d s of processor time\n' \
    $outcome "$1" $((SECONDS - began)) "$began" $SECONDS $used | tee "$LOGS/$1.result"
  [[ $outcome != FAILED ]] || echo "The log of $1 ends:"$'\n'"$(tail -n 150 "$LOGS/$1.log")"
}

# lane NICE STAGE... runs the stages in the background, one after another, even if one fails.
lane() {
  local stage
  stages+=("${@:2}")
  (
    (($1 == 0)) || renice "$1" -p $BASHPID >/dev/null || true
    for stage in "${@:2}"; do run_stage "$stage"; done
  ) &
  lanes+=($!)
}

# The lanes that begin after this run on these cores.
confine_self() { taskset --pid --cpu-list "$(tr ' ' , <<<"$*")" $$ >/dev/null; }

# confine PID CORE... moves a process and all its descendants. Any of them may end meanwhile.
confine() {
  local child cores="${*:2}"
  taskset --all-tasks --pid --cpu-list "${cores// /,}" "$1" &>/dev/null || return 0
  for child in $(cat /proc/"$1"/task/*/children 2>/dev/null); do confine "$child" "${@:2}"; done
}

# Tests of real processes have limits in real time. A priority would not protect them, since their threads
# yield while they wait, and a compiler then keeps the core. So they get half of the cores to themselves.
# On a small machine they wait for all else to end.
reserve_cores() {
  local pid shared=$((${#CORES[@]} / 2))
  if ((${#CORES[@]} < FEWEST_CORES_TO_SHARE)); then
    wait
    return
  fi
  reserved=("${CORES[@]:shared}")
  confine_self "${reserved[@]}"
  for pid in "${lanes[@]}"; do confine "$pid" "${CORES[@]:0:shared}"; done
}

release_cores() { confine $$ "${CORES[@]}"; }

# run_timed SHARE:LANE... runs lanes such as `a,b` side by side, and waits for them. Each has its share of the reserved
# cores to itself, and runs as many tests at once as those allow. If there are too few cores for that, the lanes take turns.
run_timed() {
  local plan names count taken=0 shares=0 first=${#lanes[@]}
  for plan in "$@"; do shares=$((shares + ${plan%%:*})); done
  for plan in "$@"; do
    names=${plan#*:}
    if ((${#reserved[@]} < 2 * shares)); then
      FARLIST_JOBS=${#reserved[@]} lane 0 ${names//,/ }
      wait $!
    else
      count=$((${#reserved[@]} * ${plan%%:*} / shares))
      confine_self "${reserved[@]:taken:count}"
      FARLIST_JOBS=$count lane 0 ${names//,/ }
      taken=$((taken + count))
    fi
  done
  confine_self "${reserved[@]}"
  wait "${lanes[@]:first}"
}

# run_named STAGE... runs them side by side, each as soon as its build is there.
run_named() {
  local stage
  for stage in "$@"; do
    declare -F "stage_$stage" >/dev/null && continue
    echo "There is no stage $stage, only" $(compgen -A function stage_ | cut -d_ -f2-) >&2
    exit 2
  done
  for stage in $(for stage in "$@"; do build_for "$stage" && echo "$stage"; done | sort -u); do
    lane 0 "$stage"
  done
}

# Waits for every stage, and fails unless all have passed. The causes come last, in brief, since often
# only the end of a long output is kept.
report() {
  local stage status=0
  wait
  echo "All stages, after $SECONDS s:"
  for stage in "${stages[@]}"; do
    cat "$LOGS/$stage.result" && grep -q '^passed' "$LOGS/$stage.result" || status=1
  done
  for stage in "${stages[@]}"; do
    if grep -qs '^FAILED' "$LOGS/$stage.result"; then tail -v -n 5 "$LOGS/$stage.log" | cut -c 1-300; fi
  done
  return $status
}
