#!/usr/bin/env bash
# After a power cut only five operators come back, with their disks. Rounds are promised to go on without a person.
# Open: five operators that are back from a power cut give no result
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2

kill -STOP "${pids[@]}"
for node in "${!pids[@]}"; do stop $node; done
forget_witnesses "$SITE"
for n in {0..4}; do
    start $n control
    start $n 0
done
is_won() {
    timeout $1 $B admin close lane --round 0 >/dev/null &&
        timeout $1 $B bidder carrier-0 --round 0 results | grep '"winner":"carrier-0"'
}
is_won 30 && exit 0

# It is only the other two that they lack.
for n in 5 6; do
    start $n control
    start $n 0
done
is_won 120 || exit 2
bug "five operators that are back from a power cut give no result"
exit $STATUS
