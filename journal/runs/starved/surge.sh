#!/bin/bash
# surge.sh BUILD_DIR CLIENTS SECONDS RUN HOLD WARM: runs surge.c on a pool of its own.
here=$(dirname "$(realpath "$0")"); build=$(realpath "$1"); shift
dir=$(mktemp -d -p /dev/shm); cd "$dir"; nodes=()
trap 'kill ${nodes[@]}; wait; rm -rf "$dir" $dir.bin /tmp/surge.$$' EXIT
cc -O2 -w -pthread -I "$here/../../../crates/ffi/include" "$here/surge.c" -L "$build" -l:libkeelring_ffi.a -lm -o /tmp/surge.$$ || exit
port=$((20000 + RANDOM % 9000))
"$build/keelring" init 127.0.0.1:{$port,$((port+1)),$((port+2)),$((port+3))} >/dev/null
for s in 0 1 2 3; do "$build/keelring" memnode --server $s --size 258GiB --region r$s >/dev/null 2>&1 & nodes+=($!); done
sleep 1; "$build/keelring" format --pages 16777216 >/dev/null
echo "surge $* ${GLIBC_TUNABLES:-}"; KEELRING_LOG=error /tmp/surge.$$ pool.toml "$@"
for n in ${nodes[@]}; do cat /proc/$n/task/*/schedstat; done | awk '{r+=$1; if ($2>w) w=$2} END {printf "nodes ran %.0f s; longest total wait of a node thread %.1f s\n", r/1e9, w/1e9}'
