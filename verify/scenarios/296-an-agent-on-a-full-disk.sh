#!/usr/bin/env bash
# A bidder's disk fills, and stays full. Its agent could not start again, so it must stay and resend what is pending. Once there is room it must end.
UNSHARE=--mount
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
mkdir disk
mount -t tmpfs -o size=8m,mode=700 disk disk || exit 77
MOUNTED=$PWD/disk
mv carrier-0 disk/

$B agent disk/carrier-0 &>agent.log &
pids[agent]=$!
bid() { curl -fsS --unix-socket disk/carrier-0/agent.sock -X PUT -H 'Content-Type: application/json' -d "$OFFER" "http://agent/v1/rounds/0/bids/offers/0/0$1"; }
eventually 60 bid || exit 2
for n in {0..6}; do stop $n.0; done
bid '?wait_ms=100' | grep -q pending || exit 2

cat /dev/zero >disk/filler 2>/dev/null
has_failed() { ! bid '?wait_ms=10'; }
eventually 120 has_failed || exit 2
has_exited() { ! kill -0 "${pids[agent]}"; }
if eventually 5 has_exited 2>/dev/null; then bug "the agent has ended with a bid pending, and cannot be started again"; fi

rm disk/filler
eventually 60 has_exited || bug "the agent lingers, though a new one could save bids"
exit $STATUS
