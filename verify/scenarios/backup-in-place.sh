#!/bin/bash
# Three operators' backups are copied over their files in place, with no reboot, while the two others that have a saved bid are
# paused. The restored nodes must wait for those two, and the bid must win.
# Only the workers lose data: no control node forgets a vote.
. "$(dirname "$0")/lib.sh"
site
up
lane || exit 2
signal() { for n in "${@:2}"; do kill "-$1" "${pids[$n.control]}" "${pids[$n.0]}"; done; }
bid() { $B bidder "$1" --round 0 bid "$2" 0 "$3" | grep -q saved; }
bid shipper-0 terms "$TERMS" || exit 2
bid carrier-1 offers '{"linehaul": 800, "fuel": 0, "transit": 9}' || exit 2

signal STOP 0 1 2
for n in 0 1 2; do mkdir backup-$n; cp -a operator-$n/{control,worker-0} backup-$n; done
signal CONT 0 1 2
# These two miss the cheapest bid. Their workers are killed, so that it does not wait in their sockets.
stop 5.0; stop 6.0
bid carrier-0 offers "$OFFER" || exit 2

signal STOP 3 4
for n in 0 1 2; do
    stop $n.control; stop $n.0
    # An idle log votes whenever its leader looks slow. Three control nodes that have forgotten a vote may wait for good.
    if ! diff -r backup-$n/control/journal-log-votes-* operator-$n/control/journal-log-votes-* &>/dev/null; then
        echo "operator $n has voted since its backup"
        rm -r backup-$n/control
        cp -a operator-$n/control backup-$n
    fi
    cp -a backup-$n/. operator-$n
done
for n in 0 1 2; do start $n control; start $n 0; done
start 5 0; start 6 0
has_gone_on_or_waits() { grep -qE 'control-(wary|grace|witnessed|disk-old)' operator-2/control.log; }
eventually 60 has_gone_on_or_waits || exit 2
# Time enough for nodes that trust their disks to close the round.
sleep 10
timeout 10 $B admin close lane --round 0 &>/dev/null
sleep 3
signal CONT 3 4
timeout 60 $B admin close lane --round 0 &>/dev/null
result=$(timeout 120 $B bidder carrier-0 --round 0 results --all)
echo "$result"
[[ $result == *'"winner":"carrier-0"'* ]] || bug "the cheapest saved bid has not won"
exit $STATUS
