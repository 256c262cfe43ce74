#!/usr/bin/env bash
# An agent's amendment has reached four operators when the agent is paused. The round is published. The agent resumes while three workers
# are down, and reads the result. They stay down for longer than it waits. Once they are back, the bid must get its verdict.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
agent() { curl -sS --unix-socket carrier-0/agent.sock "http://agent/v1/$1" "${@:2}"; }
start_agent() {
    $B agent carrier-0 &>/dev/null &
    pids[agent]=$!
    eventually 60 agent program
}
start_agent
# It has prepared for the window once a bid is saved.
agent 'rounds/0/bids/offers/0/0' -X PUT -d '{"linehaul": 600, "fuel": 1, "transit": 8}' | grep -q saved || exit 2
for n in 0 1 2; do stop $n.0; done
agent 'rounds/0/bids/offers/0/0?wait_ms=1000' -X PUT -d "$OFFER" | grep pending || exit 2
kill -STOP ${pids[agent]}
for n in 0 1 2; do start $n 0; done
eventually 60 all_serve
$B admin close lane --round 0 >/dev/null || exit 2
result=$(timeout 60 $B bidder shipper-0 results) || exit 2
# The amendment was never saved, so either may have counted.
verdict=saved
[[ $result == *'"transit":9'* ]] || verdict=refused
for n in 0 1 2; do stop $n.0; done
kill -CONT ${pids[agent]}
sleep 25
for n in 0 1 2; do start $n 0; done
eventually 60 all_serve || exit 2
has_verdict() { agent rounds/0/bids | grep -q "\"status\":\"$verdict\""; }
eventually 60 has_verdict || bug "the amendment never gets its verdict"
stop agent
start_agent
eventually 30 has_verdict || bug "the amendment has no verdict after a restart"
exit $STATUS
