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
#
# The last machine prints one line of figures, leaves WORK/RUN/report.json, and exits as
# `farlist merge` does. Everything that was started is stopped. For machines that lack the program or
# its packages, see bundle.sh. From the environment:
#
#   FARLIST, WORKLOAD  the program and the workload; by default the release build and harlow.toml
#   INIT_OPTIONS       for `farlist init`, such as --relay-always
#   MEMORY_MIB         of each node; 256 by default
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
farlist=${FARLIST:-$root/build/release/bin/farlist}
memory_mib=${MEMORY_MIB:-256}
traders=$((${#hosts[@]} - 1))
port=$((7000 + 4 * run)) # And the next three: for the nodes, etcd's clients, etcd's peers, the parts.
etcd_address=${hosts[traders]}:$((port + 1))
cluster=etcd://$etcd_address/floor
readonly PATIENCE_S=480

mkdir -p "$work"
cd "$work"
export FARLIST_SECRET_FILE=$PWD/secret
(umask 077 && echo "${FARLIST_SECRET:-a benchmark, whose secret everybody knows}" >secret)
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT

coordinate() {
  etcd --data-dir etcd --listen-client-urls "http://0.0.0.0:$((port + 1))" \
    --advertise-client-urls "http://$etcd_address" --listen-peer-urls "http://127.0.0.1:$((port + 2))" \
    --logger zap --log-level error >etcd.log 2>&1 &
  python3 "$root/bench/parts.py" gather $((port + 3)) "$traders" $PATIENCE_S &
  local gatherer=$! status=0
  # shellcheck disable=SC2086
  "$farlist" init --cluster "$cluster" --nodes "$traders" --memory-mib "$memory_mib" ${INIT_OPTIONS:-} \
    >init.log 2>&1 || { cat init.log; exit 2; }
  touch founded
  wait $gatherer
  "$farlist" merge ./*.part --report report.json >merge.log 2>&1 || status=$?
  rm -f ./*.part
  if ((status != 0)); then tail -n 20 merge.log; fi
  python3 "$root/bench/parts.py" summarize report.json
  return $status
}

trade() {
  local coordinator=("${hosts[traders]}" $((port + 3))) settings=() setting status=0
  for setting in cluster.nodes=$traders \
    gateways.count=$((2 * traders)) gateways.rate=$((10000 * traders)) \
    checkers.count=$((3 * traders)) checkers.rate=$((50000 * traders)) "$@"; do
    settings+=(--set "$setting")
  done
  python3 "$root/bench/parts.py" await "${coordinator[@]}" started $PATIENCE_S
  "$farlist" node --cluster "$cluster" --id "$index" --machine "${hosts[index]}" \
    --listen "0.0.0.0:$port" --advertise "${hosts[index]}" --memory-mib "$memory_mib" >node.log 2>&1 &
  python3 "$root/bench/parts.py" await "${coordinator[@]}" founded $PATIENCE_S
  if ((index < 2)); then "$farlist" janitor --cluster "$cluster" >janitor.log 2>&1 & fi
  "$farlist" floor "${WORKLOAD:-$root/workloads/harlow.toml}" --cluster "$cluster" --seed "$((run + 1))" \
    "${settings[@]}" --part "$index/$traders" --out part >floor.log 2>&1 || status=$?
  if ((status != 0)); then tail -n 3 floor.log; fi
  # This returns once all parts are in, so that no node leaves while another machine needs it.
  python3 "$root/bench/parts.py" deliver "${coordinator[@]}" "$index" part $PATIENCE_S
  rm -f part
  return $status
}

if ((index == traders)); then coordinate; else trade "$@"; fi
