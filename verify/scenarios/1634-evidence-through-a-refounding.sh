#!/usr/bin/env bash
# Operator 1 lies before three disks are lost. Operator 2 rotates its key before it, and lies after it. Each must be named, and the
# evidence against each must be had.
. "$(dirname "$0")/lib.sh"
site
up
lane || exit 2
round=0
is_named() { $B status | grep -q "NAMED.*operator-$1"; }
lie() {
    stop "$1.0"
    B=$B-lab start "$1" 0 --fault lie
    eventually 60 all_serve || exit 2
    while ((round < 9)); do
        $B bidder shipper-0 --round $round bid terms 0 "$TERMS" >/dev/null
        $B bidder carrier-0 --round $round bid offers 0 "$OFFER" >/dev/null
        $B admin close lane --round $((round++)) >/dev/null
        eventually 10 is_named "$1" && return
    done
    bug "operator $1 lies, and is not named"
}
refound() { $B refound "${@:2}" --config "operator-$1/operator.toml"; }

$B admin root 2 "$($B keygen --out root.key)" >/dev/null || exit 2
$B keygen --out new.key >/dev/null
$B roster sign 2 --root root.key --key new.key --out rotation.json >/dev/null && $B roster rotate rotation.json >/dev/null || exit 2
stop 2.control; stop 2.0
mv new.key operator-2/identity.key
start 2 control; start 2 0
lie 1

for n in {0..6}; do stop $n.control; stop $n.0; done
rm -rf operator-{4,5,6}/{control,worker-0}/*
id=$(refound 0 report 2>&1 | grep -o 'give-up [0-9a-f]*' | cut -d ' ' -f 2)
for n in {0..3}; do refound $n report --give-up "$id" >/dev/null || exit 2; done
plan=$(refound 0 plan | sed -n 's/^plan //p')
for n in {2..6}; do refound $n sign "$plan" --root root.key >/dev/null || exit 2; done
for n in {0..6}; do refound $n finish "$plan" >/dev/null || exit 2; done
up || exit 2

$B evidence --fetch evidence.json | grep -q "operator-1 cheated" || bug "the evidence from before the disaster is lost"
lie 2
$B evidence --fetch evidence.json | grep -q "operator-2 cheated" || bug "there is no evidence under a rotated key"
exit $STATUS
