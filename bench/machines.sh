#!/bin/bash
# Runs a floor on separate machines, each with its share of a workload. Start it on all of them at
# about the same time, with the same arguments but for INDEX:
#
#   bench/machines.sh INDEX HOSTS RUN WORK [KEY=VALUE]...
#
#   INDEX      this machine's place in HOSTS, from 0
#   HOSTS      names or addresses, between commas. The last machine runs etcd and merges the results.
#              Each of the others runs a node, and one 200th of harlow.toml's processes and rates.
#   RUN        a number from 0 to 999 that no earlier run on these machines has had
#   WORK       a folder for logs and results
#   KEY=VALUE  overrides of the workload, as for `farlist floor --set`. They are for the whole floor.
#              By default the seed is RUN + 1, gateways.in_flight is 2048, and slots are counted only
#              if the nodes have at most 16 GiB together.
#
# The last machine prints the figures, leaves WORK/RUN/report.json, and exits as `farlist merge` does.
# The others end before the merge begins. Everything that was started is stopped. Each machine's
# host.log has its processors' and its network's counters for every second. For machines that lack the
# program or its packages, see bundle.sh. From the environment:
#
#   FARLIST, WORKLOAD  the program and the workload; by default the release build and harlow.toml
#   INIT_OPTIONS       for `farlist init`, such as --relay-always
#   MEMORY_MIB         of each node; 256 by default, and 512 on more than 40 machines
#   JANITORS           how many, spread evenly over the machines that trade; by default an eighth
#                      of those, and at least 2
#   SETTLING_S         the longest wait for every home to have a standby, before the floor; 60 by default
#   SPARES             so many machines before the last run only a node, so that they can be struck
#   STRIKES            what the first spares do to their nodes, such as "pause:5:3 kill:12": one stops
#                      for 3 s after 5 measured seconds, and the next is killed after 12
#   STATUS_AT          measured seconds at which to save `status` as status-SECOND.json, such as "10 20"
#   OBSERVE            if set, each machine records where its time goes, for time_spent.py
#   FARLIST_SECRET     the same on all machines. The default is public: use it on a private network only.
set -euo pipefail

if (($# < 4)); then
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
fi
root=$(cd "$(dirname "$0")/.." && pwd)
index=$1 run=$3 work=$4/$3
IFS=, read -ra hosts <<<"$2"
shift 4
if [[ -d $root/bundled ]]; then export PATH=$root/bundled:$PATH LD_LIBRARY_PATH=$root/bundled; fi
farlist=$(realpath "${FARLIST:-$root/build/release/bin/farlist}")
workload=$(realpath "${WORKLOAD:-$root/workloads/harlow.toml}")
read -ra strikes <<<"${STRIKES:-}"
nodes=$((${#hosts[@]} - 1))
memory_mib=${MEMORY_MIB:-$((nodes > 40 ? 512 : 256))}
# One machine reads every slot for that, twice at least, and the floor would take it for hung.
count_slots=$((nodes * memory_mib <= 16384))
traders=$((nodes - ${SPARES:-${#strikes[@]}}))
janitors=${JANITORS:-$((traders < 16 ? 2 : traders / 8))}
port=$((7000 + 4 * run)) # And the next three: for the nodes, etcd's clients, etcd's peers, the parts.
etcd_address=${hosts[nodes]}:$((port + 1))
gatherer=("${hosts[nodes]}" $((port + 3)))
cluster=etcd://$etcd_address/floor
readonly PATIENCE_S=900 SETTLING_S=${SETTLING_S:-60}

refuse() {
  echo "machines.sh: $1" >&2
  exit 2
}
((traders > 0 && index <= nodes)) || refuse "HOSTS has too few machines"
((traders + ${#strikes[@]} <= nodes)) || refuse "there are more STRIKES than SPARES"
for strike in "${strikes[@]}"; do
  [[ $strike =~ ^(pause:[0-9.]+|kill):[0-9.]+$ ]] || refuse "$strike is neither pause:AT:FOR nor kill:AT"
done
[[ ! -e $work/secret ]] || refuse "$work has been used; choose another RUN"

mkdir -p "$work"
cd "$work"
export FARLIST_SECRET_FILE=$PWD/secret
export TMPDIR=$PWD # So that a failed floor leaves its clients' logs beside the others.
(umask 077 && echo "${FARLIST_SECRET:-a benchmark, whose secret everybody knows}" >secret)

# A node that is asked to stop first hands on what it holds, and here all stop at once.
stop_jobs() {
  # shellcheck disable=SC2046
  kill -KILL $(jobs -p) || true
  wait
  rm -rf etcd
} 2>/dev/null
trap stop_jobs EXIT

parts() { python3 "$root/bench/parts.py" "$@"; }

watch_host() {
  while :; do
    echo "$(date +%s.%1N) $(head -n 1 /proc/stat) |" \
      "$(awk 'NR > 2 { printf "%s %s %s %s %s ", $1, $2, $3, $10, $11 }' /proc/net/dev)|" \
      "$(tail -n 1 floor.log 2>/dev/null)"
    sleep 1
  done
}

# Until a failure would find every standby and every vote in place. `status` reads all memory, so it is
# not called after that, unless STATUS_AT says so.
let_settle() {
  local until=$((SECONDS + SETTLING_S))
  while ((SECONDS < until)); do
    timeout $((until - SECONDS + 1)) "$farlist" status --cluster "$cluster" --json >status.json 2>status.log ||
      true
    if parts settled status.json; then return; fi
    sleep 1
  done
  echo "The cluster has not settled in $SETTLING_S s, or status is too slow to tell. Going on."
}

sample_status() {
  until [[ -e measuring.stage ]]; do sleep 0.1; done
  sleep "$1"
  "$farlist" status --cluster "$cluster" --json >"status-$1.json" 2>"status-$1.log"
}

coordinate() {
  etcd --data-dir etcd --listen-client-urls "http://0.0.0.0:$((port + 1))" \
    --advertise-client-urls "http://$etcd_address" --listen-peer-urls "http://127.0.0.1:$((port + 2))" \
    --logger zap --log-level error >etcd.log 2>&1 &
  python3 "$root/bench/parts.py" gather "${gatherer[1]}" "$traders" $PATIENCE_S &
  local gathering=$! status=0 second
  # shellcheck disable=SC2086
  "$farlist" init --cluster "$cluster" --nodes "$nodes" --memory-mib "$memory_mib" ${INIT_OPTIONS:-} \
    >init.log 2>&1 || { cat init.log; exit 2; }
  touch founded.stage
  let_settle
  touch settled.stage
  for second in ${STATUS_AT:-}; do sample_status "$second" & done
  wait $gathering || exit 2
  stop_jobs
  "$farlist" merge ./*.part --report report.json >merge.log 2>&1 || status=$?
  if ((status != 0)); then tail -n 20 merge.log; else rm ./*.part; fi
  if [[ -e report.json ]]; then parts summarize report.json; fi
  return $status
}

start_node() {
  parts await "${gatherer[@]}" started $PATIENCE_S
  # As in its unit. Without the right to that, `nice` warns and goes on.
  nice -n -10 "$farlist" node --cluster "$cluster" --id "$index" --machine "${hosts[index]}" \
    --listen "0.0.0.0:$port" --advertise "${hosts[index]}" --memory-mib "$memory_mib" >node.log 2>&1 &
  node=$!
  parts await "${gatherer[@]}" founded $PATIENCE_S
  if ((index < traders && index * janitors % traders < janitors)); then
    "$farlist" janitor --cluster "$cluster" >janitor.log 2>&1 &
  fi
  parts await "${gatherer[@]}" settled $PATIENCE_S
}

announce_measuring() {
  until grep -qs '^Trading: ' floor.log; do sleep 0.1; done
  sleep "$(awk '/^Trading: / { print $2 }' floor.log)"
  parts announce "${gatherer[@]}" measuring
}

trade() {
  local settings=() setting status=0
  for setting in seed=$((run + 1)) cluster.nodes=$nodes gateways.in_flight=2048 count_slots=$count_slots \
    gateways.count=$((2 * traders)) gateways.rate=$((10000 * traders)) \
    checkers.count=$((3 * traders)) checkers.rate=$((50000 * traders)) "$@"; do
    settings+=(--set "$setting")
  done
  start_node
  if ((index == 0)); then announce_measuring & fi
  "$farlist" floor "$workload" --cluster "$cluster" "${settings[@]}" --part "$index/$traders" --out part \
    >floor.log 2>&1 &
  wait $! || status=$?
  if ((status != 0)); then tail -n 3 floor.log; fi
  # This returns once all parts are in, so that no node leaves while another machine needs it.
  parts deliver "${gatherer[@]}" "$index" part $PATIENCE_S
  if [[ -n ${OBSERVE:-} && -e part ]]; then
    "$(dirname "$farlist")/part_figures" part >figures.json
    python3 "$root/bench/observe.py" profile
  fi
  rm -f part
  return $status
}

strike() {
  local kind at_s for_s
  IFS=: read -r kind at_s for_s <<<"$1"
  parts await "${gatherer[@]}" measuring $PATIENCE_S
  sleep "$at_s"
  echo "$(date +%s.%1N) $kind" >strike.log
  if [[ $kind == kill ]]; then
    kill -KILL "$node"
  else
    kill -STOP "$node" && sleep "$for_s" && kill -CONT "$node"
  fi
}

be_spare() {
  start_node
  if ((index - traders < ${#strikes[@]})); then strike "${strikes[index - traders]}"; fi
  parts outlast "${gatherer[@]}" $PATIENCE_S
}

watch_host >host.log &
if [[ -n ${OBSERVE:-} ]]; then
  python3 "$root/bench/observe.py" watch $$ "$index" "$(IFS=, && echo "${hosts[*]}")" "$port" 2>observe.log &
fi
if ((index == nodes)); then
  coordinate
elif ((index < traders)); then
  trade "$@"
else
  be_spare
fi
