#!/usr/bin/env bash
# Three operators move their worker's folder to a second machine, as the runbook allows, and it is backed up there. That machine dies,
# and the backup is restored on the first machine, which has not rebooted. The restored workers must catch up from five others.
# A second machine is a /dev/shm of its own.
UNSHARE=--mount
. "$(dirname "$0")/lib.sh"
site
up
lane || exit 2
bid() { $B bidder "$1" --round 0 bid "$2" 0 "$3" | grep -q saved; }
signal() { for n in "${@:2}"; do kill "-$1" "${pids[$n.0]}"; done; }
bid shipper-0 terms "$TERMS" || exit 2
bid carrier-1 offers '{"linehaul": 800, "fuel": 0, "transit": 9}' || exit 2

printf '#!/bin/sh\nmount -t tmpfs none /dev/shm && exec "$@"\n' >second-machine; chmod +x second-machine
for n in 0 1 2; do
    stop $n.0
    WRAP="unshare --mount ./second-machine" start $n 0
    has_served_again() { [ "$(grep -c 'serving a shard' operator-$n/0.log)" -ge $((2 * $(grep -c 'serving a shard' operator-6/0.log))) ]; }
    eventually 60 has_served_again || exit 2
done
eventually 60 all_serve || exit 2
signal STOP 0 1 2
for n in 0 1 2; do cp -a operator-$n/worker-0 backup-$n; done
signal CONT 0 1 2

# These two miss the cheapest bid.
stop 5.0; stop 6.0
bid carrier-0 offers "$OFFER" || exit 2
echo "carrier-0's bid is saved"

signal STOP 3 4
for n in 0 1 2; do
    stop $n.0
    rm -rf operator-$n/worker-0
    cp -a backup-$n operator-$n/worker-0
    echo "--- restored" >>operator-$n/0.log
done
for n in 0 1 2 5 6; do start $n 0; done
sleep 12
sed -n '/--- restored/,$p' operator-0/0.log | grep -oE 'intake-from-[a-z-]+|witness-refutes-disk|worker-awaits-word|serving a shard' | sort | uniq -c
timeout 10 $B admin close lane --round 0 &>/dev/null
sleep 5
signal CONT 3 4
timeout 60 $B admin close lane --round 0 &>/dev/null
result=$(timeout 120 $B bidder carrier-0 --round 0 results --all)
echo "$result"
[[ $result == *'"winner":"carrier-0"'* ]] || bug "the cheapest saved bid has not won"
exit $STATUS
