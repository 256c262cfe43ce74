#!/usr/bin/env bash
# The script that runs the benchmark on separate machines must start nodes that found a cluster.
. "$(dirname "$0")/lib.sh"
command -v setpriv >/dev/null || { echo "it needs setpriv"; exit 77; }
machines=$PWD/benchmarks/machines.sh
SITE=$(mktemp -d)
export SITE BINARIES=${B%/*} PORT=24000 BULKHEAD_HEAVY_THREADS=4 BULKHEAD_LIGHT_THREADS=2
cd "$SITE" || exit 2
"$machines" prepare 127.0.0.1{,,,,,,} 2>/dev/null || exit 2
# These nodes are no children of this shell, so `finish` leaves them.
trap 'kill -9 "${pids[@]}" 2>/dev/null; finish' EXIT
for n in {0..6}; do
    "$machines" start $n healthy || bug "operator $n cannot be started"
    for pid in $(cat disks/$n/processes); do pids[$pid]=$pid; done
done
has_stopped() { grep -qs '^error' out/*.log; }
has_settled() { has_stopped || $B status --cluster warm/cluster.toml; }
eventually 300 has_settled || bug "the cluster is never founded"
has_stopped && bug "a node has stopped: $(grep -h '^error' out/*.log | head -1)"
exit $STATUS
