#!/usr/bin/env bash
# Two workers are dead. Three of the other five are restarted just after round 0 is published, so only two store its record, which
# has 304 MiB. The three must take it from those two, since the rule has state and five are needed for round 1. It takes about 8 GiB.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
$B admin deploy "$SCENARIOS/bulky.bh" --any-network >/dev/null || exit 2
admit bulky carrier-0 >/dev/null
{ echo base; seq 8600; } >0.csv
{ echo base; echo 1; } >1.csv
for round in 0 1; do
    $B admin list bulky $round.csv --round $round >/dev/null || exit 2
    $B bidder carrier-0 --round $round bid quotes 0 50 >/dev/null || exit 2
done
stop 5.0
stop 6.0

$B admin close bulky --round 0 >/dev/null || exit 2
end=$((SECONDS + 300))
until grep -q ' published' operator-3/control.log; do
    [ $SECONDS -lt $end ] || exit 2
    sleep 0.005
done
kill -9 "${pids[0.0]}" "${pids[1.0]}" "${pids[2.0]}"
for n in 0 1 2; do stop $n.0; done
has_stored() { ! ls -d operator-{3,4}/worker-0/journal-intake-d0-r0-* 2>/dev/null | grep -q .; }
eventually 120 has_stored || exit 2
for n in 0 1 2; do start $n 0; done

$B admin close bulky --round 1 >/dev/null
timeout 240 $B bidder carrier-0 --round 1 results >results.txt || bug "round 1 has no result, though five sound operators are up"
echo "-- $(grep -l 'record from a peer' operator-*/0.log | wc -l) workers have adopted the record"
exit $STATUS
