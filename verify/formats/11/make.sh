#!/usr/bin/env bash
# Has the release of format 11 write a small cluster with all that users store. README.md says what is in it.
# Usage: make.sh CHECKOUT     CHECKOUT is commit 5a4d5fe7, after `cargo build --release --locked`.
# It takes about a minute, and ports 23700 to 23713 of loopback.
set -euo pipefail
out=$(cd "$(dirname "$0")" && pwd)
release=$(realpath "$1")
bulkhead=$release/target/release/bulkhead
work=$(mktemp -d)
mkdir "$work/site" "$work/expected"
cd "$work/site"
nodes=()
agent_process=
trap 'kill "${nodes[@]}" $agent_process 2>/dev/null; wait; rm -r "$work"' EXIT

eventually() {
    local deadline=$((SECONDS + 120))
    until "$@" >/dev/null 2>&1; do
        [ $SECONDS -lt $deadline ] || { echo "never came true: $*" >&2; return 1; }
        sleep 0.3
    done
}
start_nodes() {
    for n in {0..6}; do
        for role in control worker; do
            "$bulkhead" $role --config "operator-$n/operator.toml" 2>>"$work/$n-$role.log" &
            nodes+=($!)
        done
    done
    eventually "$bulkhead" status
}
stop_nodes() { kill "${nodes[@]}"; wait "${nodes[@]}"; nodes=(); }
# The agent bids for lane's carrier-2.
start_agent() {
    "$bulkhead" agent bidders/lane/carrier-2 >/dev/null 2>>"$work/agent.log" &
    agent_process=$!
    eventually agent status
}
stop_agent() { kill "$agent_process"; wait "$agent_process"; agent_process=; }
agent() { curl -fsS --unix-socket bidders/lane/carrier-2/agent.sock "http://agent/v1/$1" "${@:2}"; }
# party DEPLOYMENT/PARTY ROUND COMMAND...
party() { "$bulkhead" bidder "bidders/$1" --round "$2" "${@:3}"; }
admit() {
    local keys=()
    for name in "${@:2}"; do
        keys+=("$name=$("$bulkhead" bidder "bidders/$1/$name" init --cluster cluster.toml --deployment "$1")")
    done
    "$bulkhead" admin admit "$1" "${keys[@]}"
}
offer() { echo "{\"linehaul\": $1, \"fuel\": 40, \"transit\": $2}"; }

bid_on_lanes() {
    "$bulkhead" admin list lane lanes.csv --round "$1"
    for auction in 0 1 2; do
        party lane/shipper-0 "$1" bid terms $auction "{\"reserve\": $((150000 + auction)), \"max_transit\": 48}"
    done
    party lane/carrier-0 "$1" bid offers 0 "$(offer 95000 30)"
    party lane/carrier-0 "$1" bid offers 0 "$(offer $((90000 + $1)) 30)"
    party lane/carrier-0 "$1" bid offers 1 "$(offer 10000 30)"
    party lane/carrier-0 "$1" withdraw offers 1
    party lane/carrier-1 "$1" bid offers 0 "$(offer $((99000 + $1)) 24)"
    party lane/carrier-1 "$1" bid offers 1 "$(offer $((70000 + $1)) 24)"
    agent "rounds/$1/bids/offers/2/0" -X PUT -d "$(offer $((50000 + $1)) 12)"
}
# The orders swap their auctions in each round, so that their state must follow its key.
bid_on_orders() {
    if (($1 % 2)); then printf 'order\n9\n7\n'; else printf 'order\n7\n9\n'; fi >"$work/orders.csv"
    "$bulkhead" admin list budget "$work/orders.csv" --round "$1"
    for auction in 0 1; do
        if (($1 == 0)); then party budget/buyer-0 0 bid deposit $auction $((10000 * (auction + 1))); fi
        party budget/carrier-0 "$1" bid offers $auction "{\"price\": $((1000 + 100 * auction + $1))}"
        party budget/carrier-1 "$1" bid offers $auction "{\"price\": $((1050 + $1))}"
    done
}
close_both() { for rule in lane budget; do "$bulkhead" admin close $rule --round "$1"; done; }
# Carrier-1 reads nothing, so that its results exist only at the operators. A copy of its folder tells us what they are.
note_results() {
    for name in lane/{shipper-0,carrier-0} budget/{buyer-0,carrier-0}; do
        party "$name" "$1" results >"$work/expected/${name/\//-}-round-$1.jsonl"
    done
    for rule in lane budget; do
        cp -a "bidders/$rule/carrier-1" "bidders/$rule/copy"
        party "$rule/copy" "$1" results >"$work/expected/$rule-carrier-1-round-$1.jsonl"
        rm -r "bidders/$rule/copy"
    done
    eventually agent "rounds/$1/results"
    agent "rounds/$1/results" >"$work/expected/lane-carrier-2-round-$1.json"
}
pack() { tar --sort=name --owner=0 --group=0 --numeric-owner --exclude=agent.sock -C "$work" -cJf "$out/$1.tar.xz" site; }

# shellcheck disable=SC2046
"$bulkhead" configure . --port 23700 $(printf -- '--operator 127.0.0.1 %.0s' {0..6}) >/dev/null
for n in {0..6}; do
    "$bulkhead" folder --config "operator-$n/operator.toml"
    "$bulkhead" folder --config "operator-$n/operator.toml" --index 0
done
cp "$release"/examples/{lane,budget}.bh .
printf 'shipper,miles\nshipper-0,500\nshipper-0,880\nshipper-0,120\n' >lanes.csv
start_nodes
for rule in lane budget; do "$bulkhead" admin deploy $rule.bh --shards 2; done
admit lane shipper-0 carrier-{0,1,2,3}
admit budget buyer-0 carrier-{0,1}
start_agent

for round in 0 1 2; do
    bid_on_lanes $round
    bid_on_orders $round
    if ((round < 2)); then party lane/carrier-3 $round bid offers 1 "$(offer 60000 20)"; fi
    if ((round == 1)); then
        "$bulkhead" admin revoke lane carrier-3
        for n in 0 1 2; do "$bulkhead" renew --admin-key $n=admin.key; done
        eventually sh -c "'$bulkhead' status | grep -F 'epoch 1, holding'"
    fi
    close_both $round
    note_results $round
done

bid_on_lanes 3
bid_on_orders 3
stop_agent
stop_nodes
pack running

start_nodes
start_agent
for rule in lane budget; do "$bulkhead" admin retire $rule; done
close_both 3
note_results 3
# Retiring leaves the rounds that are open.
for rule in lane budget; do
    round=4
    while "$bulkhead" admin --patience 10 close $rule --round $round; do
        party $rule/carrier-0 $round results >/dev/null
        round=$((round + 1))
    done
done
for name in lane/shipper-0 budget/buyer-0; do "$bulkhead" bidder "bidders/$name" audit >/dev/null; done
stop_agent
stop_nodes
pack retired
rm -rf "$out/expected"
cp -r "$work/expected" "$out"
