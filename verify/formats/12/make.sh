#!/usr/bin/env bash
# Has the release of format 12 write a small cluster with all that users store. README.md says what is in it.
# Usage: make.sh BULKHEAD EXAMPLES     Both are those of commit 8ac24a05.
# It takes about two minutes, and ports 23700 to 23799 of 127.12.12.12.
set -euo pipefail
out=$(cd "$(dirname "$0")" && pwd)
bulkhead=$(realpath "$1")
examples=$(realpath "$2")
work=$(mktemp -dt bulkhead-format-12-XXXXXX)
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
    for n in {0..6}; do
        for role in control worker; do
            "$bulkhead" $role --config "operator-$n/operator.toml" 2>>"$work/$n-$role.log" &
            nodes+=($!)
        done
    done
    eventually "$bulkhead" status
}
stop_nodes() { kill "${nodes[@]}"; wait "${nodes[@]}"; nodes=(); }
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
close() { sleep 3; for rule in lane budget; do "$bulkhead" admin close $rule --round "$1"; done; }
buy() {
    "$bulkhead" admin list budget orders.csv --round "$1"
    party seller "$1" bid offers 0 "{\"price\": $((100 + $1))}"
}
refound() {
    stop_nodes
    for disk in operator-{3..6}/{control,worker-0}; do rm -r "$disk" && mkdir "$disk"; done
    local words hash
    words=$(at 0 refound report 2>&1 | cut -sd'`' -f2 || true)
    # shellcheck disable=SC2086
    for n in 0 1 2; do at $n refound report $words; done
    hash=$(at 0 refound plan | awk 'NF { last = $NF } END { print last }')
    for n in {2..6}; do at "$n" refound sign "$hash" --root "root-$n.key"; done
    for n in {0..6}; do at "$n" refound finish "$hash"; done
    start_nodes
}
# note FILE FOLDER PATH...     Each line has a folder, a path and its agent's answer.
note() {
    for path in "${@:3}"; do
        ask "$2" GET "$path" | python3 -c 'import json, sys; print(json.dumps([*sys.argv[1:], sys.stdin.read()]))' "$2" "$path"
    done >>"$work/expected/$1.jsonl"
}

operators=()
for n in {0..6}; do operators+=(--operator 127.12.12.12 --root "$("$bulkhead" keygen --out "root-$n.key")"); done
"$bulkhead" configure . --port 23700 "${operators[@]}" >/dev/null
for n in {0..6}; do
    sed -i 's/checkpoint_rounds = 32/checkpoint_rounds = 2/' "operator-$n/operator.toml"
    printf '\n[cold_store]\nkeep_rounds = 0\nfolder = "cold"\n' >>"operator-$n/operator.toml"
    mkdir "operator-$n/cold"
    at "$n" folder
    at "$n" folder --index 0
done
cp "$examples"/{lane,budget}.bh .
printf 'order\n7\n' >orders.csv
start_nodes
for rule in lane budget; do "$bulkhead" admin deploy $rule.bh --shards 2; done
admit budget buyer buyer-0
admit budget seller carrier-0
joining=(--cluster cluster.toml --deployment lane)
for pair in away=shipper-0 reader=carrier-0 mover=carrier-1; do
    "$bulkhead" admin admit lane "${pair#*=}=$("$bulkhead" bidder "${pair%=*}" init "${joining[@]}")" --bids 100 --sheets 50
done
"$bulkhead" admin registrar lane "$("$bulkhead" bidder desk init "${joining[@]}")" carrier=4 shipper=4
"$bulkhead" account shipper apply "${joining[@]}" --role shipper --company "Müller & Söhne" >shipper.code
"$bulkhead" account lost apply "${joining[@]}" --role carrier --company "Test Trucking" --phone 555-0199 >carrier.code
"$bulkhead" registrar desk accept {shipper,lost}/application.txt
"$bulkhead" account carrier recover office "${joining[@]}" <carrier.code
rm -r lost

buy 0
party buyer 0 bid deposit 0 10000
party away 1 post 500 '{"miles": 5000}'
close 0
party away 1 postings
party away 1 bid terms 0 "$terms"
party mover 1 bid offers 0 "$(offer 600)"
close 1
party mover 1 results
party seller 1 results
refound

echo '{"carrier-0": "Next door"}' >shipper/names.json
start_agents shipper carrier mover
ask shipper PUT preferences '{"searches": ["Reno"]}'
ask shipper POST tokens '{"name": "dispatch", "read_only": true}'
python3 -c '
import http.server
class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response(204)
        self.end_headers()
server = http.server.HTTPServer(("127.12.12.12", 23799), Receiver)
for _ in range(2): server.handle_request()' &
ask shipper PUT webhook '{"url": "http://127.12.12.12:23799/"}'
ask carrier PUT following '{"miles": [101, 102, 103, 201]}'
ask carrier PUT 'standing-bids/short?unmatched=true' "{\"input\": \"offers\", \"value\": $(offer 500), \"limits\": {\"miles\": {\"max\": 199}},
    \"wins_max\": 3, \"expires\": \"2099-01-01T00:00:00Z\"}"
ask shipper POST 'loads?last_round=99' "$(load 101)"
ask shipper POST 'loads?last_round=3' "$(load 201)"
ask shipper POST 'loads?first_round=50&last_round=99' "$(load 202)"
ask shipper POST 'loads?first_round=50&last_round=99' "$(load 203)"
ask shipper POST 'loads?first_round=10&last_round=99' "$(load 102)"
ask shipper DELETE loads/202
close 2
ask shipper POST rounds/4/postings "$(load 300)"
close 3
party reader 4 auctions
party reader 4 bid offers 0 "$(offer 700)"
buy 4
close 4
party reader 4 results
"$bulkhead" bidder reader results
for round in {5..9}; do close "$round"; done

"$bulkhead" admin deploy lane.bh --name lane-2
"$bulkhead" admin succeed lane lane-2
eventually ask mover POST successor/accept '{"deployment": "lane-2"}'
buy 10
eventually shows carrier rounds/10/bids saved
start_agents away reader
eventually shows away awards '"reference":null'
sleep 3
shows reader awards '^\[\]$'

note stored shipper awards awards.csv events loads loads.csv names preferences tokens
note stored carrier awards awards.csv events
note stored mover awards events
note served shipper account rounds/{2..10}/{postings,bids,results}
note served carrier account standing-bids following successor rounds/{2..10}/{bids,results} rounds/10/auctions
note served mover program
note webhook shipper webhook
stop_agents "${!agents[@]}"
stop_nodes
mkdir "$work/packed"
cp -a "$work/site" "$work/packed"

start_nodes
start_agents shipper carrier
close 10
eventually shows shipper loads/102 awarded
sleep 3
note afterwards shipper loads rounds/10/results
note afterwards carrier standing-bids rounds/10/results
for round in 0 4 10; do party buyer $round results; done >"$work/expected/buyer.txt"
"$bulkhead" registrar desk list >"$work/expected/accounts.txt"
party seller 4 prove award 0 >"$work/expected/proof.json"
mv "$work/expected" "$work/packed"
tar --sort=name --owner=0 --group=0 --numeric-owner --exclude=agent.sock --exclude='*.html' -C "$work/packed" \
    -cJf "$out/running.tar.xz" site expected
