#!/usr/bin/env bash
# Three workers cannot store round 0, while the administrators close four more rounds. Then the other four operators lose
# their disks. Round 0 was published, so it must keep its result.
command -v strace >/dev/null || { echo "it needs strace"; exit 77; }
. "$(dirname "$0")/lib.sh"
site
up
lane --shards 1 || exit 2
refound() { $B refound "${@:2}" --config "operator-$1/operator.toml"; }

for n in 0 1 2; do
    record=operator-$n/worker-0/journal-record-d0-r0-s0-0
    strace -f -o /dev/null -p "${pids[$n.0]}" -P $record -P "$PWD/$record" -e trace=/mkdir -e inject=/mkdir:delay_enter=600s 2>strace-$n.log &
    pids[strace.$n]=$!
    eventually 20 grep -q attached strace-$n.log || { echo "it needs to trace its own processes"; exit 77; }
done
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2
$B admin close lane --round 0 >/dev/null || exit 2
result=$($B bidder carrier-0 --round 0 results) || exit 2
for round in 1 2 3; do $B admin close lane --round $round >/dev/null || exit 2; done
timeout 15 $B admin close lane --round 4 &>/dev/null

# The workers die first, or they would store the round once they are let go.
kill -9 "${pids[0.0]}" "${pids[1.0]}" "${pids[2.0]}"
for n in 0 1 2; do stop strace.$n; done
for n in {0..6}; do stop $n.control; stop $n.0; done
for n in 0 1 2; do [ -e operator-$n/worker-0/journal-intake-d0-r0-s0-0 ] || exit 2; done
rm -rf operator-{3..6}/{control,worker-0}/*
id=$(refound 0 report 2>&1 | grep -o 'give-up [0-9a-f]*' | cut -d ' ' -f 2)
for n in 0 1 2; do refound $n report --give-up "$id" >/dev/null || exit 2; done
refound 0 plan >plan.txt || exit 2
if grep LOST plan.txt; then
    bug "a round is lost although its books are there"
    exit $STATUS
fi
plan=$(sed -n 's/^plan //p' plan.txt)
for n in {2..6}; do refound $n sign "$plan" >/dev/null || exit 2; done
for n in {0..6}; do refound $n finish "$plan" >/dev/null || exit 2; done
up || exit 2
[ "$(timeout 120 $B bidder carrier-0 --round 0 results 2>/dev/null)" = "$result" ] || bug "round 0 has lost its result"
exit $STATUS
