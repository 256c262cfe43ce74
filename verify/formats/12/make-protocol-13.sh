#!/usr/bin/env bash
# Has the last release of format 12 write a small cluster on protocol 13. README.md says what is in it.
# Usage: make-protocol-13.sh BULKHEAD EXAMPLES     Both are those of commit 4760f03e.
# It takes about three minutes, and ports 23700 to 23799 of 127.12.12.14.
set -euo pipefail
out=$(cd "$(dirname "$0")" && pwd)
bulkhead=$(realpath "$1")
examples=$(realpath "$2")
work=$(mktemp -dt bulkhead-protocol-13-XXXXXX)
mkdir "$work/site" "$work/expected"
cd "$work/site"
nodes=()
declare -A agents
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -r "$work"' EXIT

eventually() {
    local deadline=$((SECONDS + 120))
    until "$@" >/dev/null 2>&1; do
        [ $SECONDS -lt $deadline ] || { echo "never came true: $*" >&2; return 1; }
        sleep 0.3
    done
}
at() { "$bulkhead" "${@:2}" --config "operator-$1/operator.toml"; }
start_nodes() {
    for n; do
        for role in control worker; do
            "$bulkhead" $role --config "operator-$n/operator.toml" 2>>"$work/$n-$role.log" &
            nodes[$n]+=" $!"
        done
    done
    eventually "$bulkhead" status
}
stop_nodes() {
    for n; do
        # shellcheck disable=SC2086
        { kill ${nodes[$n]}; wait ${nodes[$n]}; } 2>/dev/null || true
        nodes[$n]=
    done
}
# ask FOLDER METHOD PATH [BODY]
ask() { curl -sS --fail-with-body --unix-socket "$1/agent.sock" -X "$2" "http://agent/v1/$3" ${4+-d "$4"}; }
shows() { ask "$1" GET "$2" | grep -E "$3"; }
start_agents() {
    for home; do
        "$bulkhead" agent "$home" --port 0 >/dev/null 2>>"$work/agent.log" &
        agents[$home]=$!
        eventually ask "$home" GET program
    done
}
stop_agents() { for home; do kill "${agents[$home]}"; wait "${agents[$home]}"; done; }
# party FOLDER ROUND COMMAND...
party() { "$bulkhead" bidder "$1" --round "$2" "${@:3}"; }
admit() { "$bulkhead" admin admit "$1" "$3=$("$bulkhead" bidder "$2" init --cluster cluster.toml --deployment "$1")"; }
offer() { echo "{\"linehaul\": $1, \"fuel\": 0, \"transit\": 4}"; }
terms='{"reserve": 900, "max_transit": 48}'
# A load's miles are its reference.
load() { echo "[{\"reference\": $1, \"parameters\": {\"miles\": $1}, \"inputs\": {\"terms\": $terms}}]"; }
# The agents post and bid by themselves in the pause.
close() { sleep 3; "$bulkhead" admin close lane --round "$1"; }
buy() {
    "$bulkhead" admin list budget orders.csv --round "$1"
    party seller "$1" bid offers 0 "{\"price\": $((100 + $1))}"
}
# note FILE FOLDER PATH...     Each line has a folder, a path and its agent's answer.
note() {
    for path in "${@:3}"; do
        ask "$2" GET "$path" | python3 -c 'import json, sys; print(json.dumps([*sys.argv[1:], sys.stdin.read()]))' "$2" "$path"
    done >>"$work/expected/$1.jsonl"
}

operators=()
for n in {0..6}; do operators+=(--operator 127.12.12.14 --root "$("$bulkhead" keygen --out "root-$n.key")"); done
"$bulkhead" configure . --port 23700 "${operators[@]}" >/dev/null
for n in {0..6}; do
    printf '\n[cold_store]\nkeep_rounds = 0\nfolder = "cold"\n' >>"operator-$n/operator.toml"
    mkdir "operator-$n/cold"
    at "$n" folder
    at "$n" folder --index 0
done
cp "$examples"/{lane,budget}.bh .
printf 'order\n7\n' >orders.csv
start_nodes {0..6}
"$bulkhead" admin deploy lane.bh --shards 2
"$bulkhead" admin deploy budget.bh --shards 1
admit budget buyer buyer-0
admit budget seller carrier-0
joining=(--cluster cluster.toml --deployment lane)
for pair in poster=shipper-0 rival=carrier-0; do
    "$bulkhead" admin admit lane "${pair#*=}=$("$bulkhead" bidder "${pair%=*}" init "${joining[@]}")" --bids 100 --sheets 50
done
"$bulkhead" admin registrar lane "$("$bulkhead" bidder desk init "${joining[@]}")" carrier=4 shipper=4
"$bulkhead" account shipper apply "${joining[@]}" --role shipper --company "Müller & Söhne" >shipper.code
"$bulkhead" account carrier apply "${joining[@]}" --role carrier --company "Test Trucking" >carrier.code
"$bulkhead" account lost apply "${joining[@]}" --role carrier --company "Lost Lorries" >lost.code
"$bulkhead" registrar desk accept {shipper,carrier,lost}/application.txt

# So many rounds that a volume of heads goes to the cold stores.
buy 0
party buyer 0 bid deposit 0 10000
for round in {0..131}; do "$bulkhead" admin close budget --round "$round"; done
party seller 0 prove award 0 >"$work/expected/award.json"

"$bulkhead" keygen --out new.key >/dev/null
"$bulkhead" roster sign 3 --root root-3.key --key new.key --out rotation.json
"$bulkhead" roster rotate rotation.json
stop_nodes 3
mv new.key operator-3/identity.key
start_nodes 3
for round in {132..133}; do "$bulkhead" admin close budget --round "$round"; done

start_agents shipper carrier
ask shipper POST tokens '{"name": "dispatch", "read_only": true}'
ask carrier PUT 'standing-bids/short?unmatched=true' "{\"input\": \"offers\", \"value\": $(offer 500), \"limits\": {\"miles\": {\"max\": 199}},
    \"wins_max\": 2, \"expires\": \"2099-01-01T00:00:00Z\"}"
ask shipper POST 'loads?last_round=99' "$(load 101)"
ask shipper POST 'loads?first_round=3&last_round=99' "$(load 102)"
ask shipper POST 'loads?first_round=3&last_round=99' "$(load 301)"
ask shipper POST 'loads?first_round=4&last_round=99' "$(load 103)"
ask shipper POST 'loads?first_round=50&last_round=99' "$(load 202)"
close 0
close 1
eventually shows shipper loads/101 awarded
eventually "$bulkhead" status
# This operator misses all that follows.
stop_nodes 6
party poster 3 post 500 '{"miles": 5000}'
close 2
party poster 3 postings
# The parties' numbers put the poster's auction first.
party poster 3 bid terms 0 "$terms"
party rival 3 bid offers 0 "$(offer 700)"
party rival 3 prove bids 0 >"$work/expected/bids.json"
party poster 4 post 501 '{"miles": 5001}'
# A later key bids in the open round.
"$bulkhead" account office recover office "${joining[@]}" <lost.code
rm -r lost
party office 3 bid offers 0 "$(offer 650)"
buy 134
eventually shows carrier rounds/3/bids saved
eventually shows shipper rounds/4/postings saved
eventually compgen -G 'operator-0/cold/*/0/d1-heads/horizon'
sleep 3

note stored shipper awards loads tokens
note stored carrier awards
note served carrier standing-bids rounds/{1,3}/bids rounds/1/results rounds/3/auctions
stop_agents "${!agents[@]}"
stop_nodes {0..5}
mkdir "$work/packed"
cp -a "$work/site" "$work/packed"

start_nodes {0..6}
start_agents shipper carrier
close 3
"$bulkhead" admin close budget --round 134
eventually shows shipper loads/102 awarded
party poster 4 postings >"$work/expected/postings.txt"
close 4
for home in poster rival office; do party $home 3 results; done >"$work/expected/lane.txt"
for round in 0 134; do party buyer $round results; done >"$work/expected/budget.txt"
sleep 3
note afterwards shipper awards
note afterwards carrier awards standing-bids
mv "$work/expected" "$work/packed"
tar --sort=name --owner=0 --group=0 --numeric-owner --exclude=agent.sock --exclude='*.html' -C "$work/packed" \
    -cJf "$out/protocol-13.tar.xz" site expected
