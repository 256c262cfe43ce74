#!/usr/bin/env bash
# An operator replaces a worker's disk, and first makes the new folder under the mount point by mistake. It tries each way of
# making one. When the mount later fails, that unused folder must not retire the good one.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2

replace_with_a_mistake() {
    local n=$1
    stop $n.0
    rm -rf operator-$n/worker-0
    folder $n 0 --replaces "$2" 2>/dev/null
    mkdir -p operator-$n/worker-0
    mv operator-$n/worker-0 operator-$n/under-the-mount
    folder $n 0 --replaces 1
    start $n 0
    eventually 60 has_served_twice $n || exit 2

    stop $n.0
    forget_witnesses operator-$n
    mv operator-$n/worker-0 operator-$n/disk
    mv operator-$n/under-the-mount operator-$n/worker-0
    timeout 20 $B worker --config operator-$n/operator.toml 2>/dev/null
    [ $? != 124 ] || bug "a worker has run on a folder that was made with --replaces $2 and never used"

    rm -rf operator-$n/worker-0
    mv operator-$n/disk operator-$n/worker-0
    start $n 0
    eventually 60 has_served_thrice_or_is_retired $n || exit 2
    ! grep -q folder-retired operator-$n/0.log || bug "an unused folder has retired the good one"
}
times_served() { grep -c 'serving a shard' operator-$1/0.log; }
has_served_twice() { [ "$(times_served $1)" -ge $((2 * SHARDS)) ]; }
has_served_thrice_or_is_retired() { [ "$(times_served $1)" -ge $((3 * SHARDS)) ] || grep -q folder-retired operator-$1/0.log; }

SHARDS=$(times_served 0)
replace_with_a_mistake 0 1
replace_with_a_mistake 1 any
exit $STATUS
