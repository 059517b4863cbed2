#!/usr/bin/env bash
# with_seed.sh PART PROGRAM COMMAND...
#
# Runs COMMAND with each {seed} replaced by a number from 1 to 2^28. That is a hash of the sources from which
# PROGRAM was built, of its build's name, and of PART, which tells runs of one program apart. So every change to
# those sources is tried with fresh seeds, and a second run of the same sources can change no verdict.
set -euo pipefail
part=$1
program=$(realpath "$2")
root=$(realpath "$(dirname "$0")/..")
build=${program%/bin/*}

# With -n, ninja writes none of its logs, so several of these may run at once.
objects=$(ninja -n -C "$build" -t inputs "bin/${program##*/}" | grep '\.o$')
sources=$(xargs ninja -n -C "$build" -t deps <<<"$objects" | sed -n 's/^    //p' | sort -u |
  xargs -d '\n' realpath --canonicalize-missing --relative-base="$root" | grep -E '^(apps|include|src|tests)/' | LC_ALL=C sort -u)
hash=$({ echo "$part ${build##*/}" && cd "$root" && xargs -d '\n' sha256sum <<<"$sources"; } | sha256sum)

command=("${@:3}")
exec "${command[@]//\{seed\}/$((16#${hash:0:7} + 1))}"
