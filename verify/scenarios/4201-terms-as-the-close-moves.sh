#!/usr/bin/env bash
# Three operators hang over a close, so it moves. Meanwhile a shipper lowers its reserve below the only bid.
# If that is called saved while the auction is still open, the load must not be awarded.
. "$(dirname "$0")/lib.sh"
TRIP='{"origin": "A", "destination": "B", "distance": 9, "pickup": "2099-01-01", "equipment": "Van", "weight": 9}'
TERMS='{"reserve": 9000, "max_transit": 48}'
OFFER='{"linehaul": 500, "fuel": 0, "transit": 9, "trailer": "Van", "payload": 99, "available": "2098-01-01"}'
site
up || exit 2
$B admin deploy --any-network "$EXAMPLES/freight_confirmed.bh" &>/dev/null || exit 2
admit freight_confirmed shipper-0 carrier-0 >/dev/null || exit 2
eventually 60 all_serve || exit 2
$B agent shipper-0 &>/dev/null &
pids[agent]=$!
ask() { curl -sS --unix-socket shipper-0/agent.sock "http://agent/v1/$1" "${@:2}"; }
eventually 60 ask loads -f || exit 2
ask 'loads/A?last_round=5&every=1' -f -X PUT -d "{\"parameters\": $TRIP, \"inputs\": {\"terms\": $TERMS}}" >/dev/null || exit 2
for _ in 0 1; do $B admin close freight_confirmed >/dev/null || exit 2; done
eventually 60 $B bidder carrier-0 --round 1 bid offers 0 "$OFFER" || exit 2
close=$(($(date +%s) + 12))
$B admin schedule freight_confirmed --period 20 --first-close $close >/dev/null || exit 2
sleep $((close - 3 - $(date +%s)))
hung=("${pids[0.0]}" "${pids[1.0]}" "${pids[2.0]}")
kill -STOP "${hung[@]}"
sleep 4
ask loads/A/terms -X PUT -d '{"terms": {"reserve": 100, "max_transit": 48}}' >answer &
asking=$!
sleep 2
kill -CONT "${hung[@]}"
wait $asking
cat answer
is_open=$(ask status | grep -c '"window":{"round":1,"stage":0')
has_results() { ask rounds/1/results | tee results | grep -q stage; }
eventually 120 has_results || exit 2
if grep -q '"status":"saved"' answer && [ $is_open = 1 ] && grep -q '"offered":"carrier' results; then bug "the load was offered on terms that had been replaced"; fi
exit $STATUS
