#!/bin/bash
# Runs a small load, beside one warden whose address does not resolve, and then resets a warden's NIC.
#     scripts/stand-in journal/runs/rdma/bad-neighbour.sh PROGRAM
program=$1 here=$(dirname "$0") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
"$program" bench "$here/bad-neighbour.toml" --json > "$work/report" 2> /dev/null & bench=$!
until node=$(pgrep -P $bench -f ' memnode '); do sleep 0.1; done
pool=$(tr '\0' '\n' < "/proc/$node/cmdline" | grep pool.toml)
sleep 1
(umask 077; cat "$pool"; echo 'gid_index = 1') > "$work/bad.toml"
"$program" warden --pool "$work/bad.toml" > /dev/null 2>&1 & bad=$!
"$program" warden --pool "$pool" > /dev/null 2>&1 & victim=$!
sleep 3; kill -s RTMAX $victim; sleep 2.5; kill $victim 2> /dev/null; wait $victim
echo "the warden whose device was reset ended with status $?"
wait $bench; kill $bad
jq -c '{late_us, calls, evicted: .violations.evicted}' "$work/report"
