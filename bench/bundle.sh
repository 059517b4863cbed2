#!/bin/bash
# Fills a folder with all that machines.sh needs on a bare Debian 12 with Python: the release build,
# etcd, perf if it is installed, their libraries, the scripts and the workloads. Copy it, and run its bench/machines.sh.
#
#   bench/bundle.sh FOLDER
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
to=${1:?usage: bench/bundle.sh FOLDER}
program=build/release/bin/farlist

mkdir -p "$to/bundled" "$to/bench" "$to/$(dirname $program)"
cp --remove-destination "$root/$program" "$root/$(dirname $program)/part_figures" "$to/$(dirname $program)"
cp "$root"/bench/{machines.sh,parts.py,observe.py} "$to/bench"
cp -r "$root/workloads" "$to"
mapfile -t tools < <(command -v etcd perf)
cp "${tools[@]}" "$to/bundled"
ldd "$root/$program" "${tools[@]}" | awk '$3 ~ /^\// && $1 !~ /^lib[cm]\.so/ { print $3 }' | sort -u |
  xargs cp -t "$to/bundled"
