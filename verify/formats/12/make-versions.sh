#!/usr/bin/env bash
# Has the last release of format 12 write a cluster whose parties are between two versions of a rule. README.md says what is in it.
# Usage: make-versions.sh BULKHEAD EXAMPLES     Both are those of commit 4760f03e.
# It takes about a minute, and ports 23700 to 23799 of 127.12.12.15.
set -euo pipefail
out=$(cd "$(dirname "$0")" && pwd)
bulkhead=$(realpath "$1")
examples=$(realpath "$2")
work=$(mktemp -dt bulkhead-versions-XXXXXX)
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
accept() { for home; do eventually ask "$home" POST successor/accept '{"deployment": "lane-2"}'; done; }
# load REFERENCE MILES
load() { echo "{\"reference\": $1, \"parameters\": {\"miles\": $2}, \"inputs\": {\"terms\": {\"reserve\": 900, \"max_transit\": 48}}}"; }
# bid FOLDER ROUND AUCTION
bid() { eventually ask "$1" PUT "rounds/$2/bids/offers/$3/0" '{"linehaul": 500, "fuel": 0, "transit": 4}'; }
# The agents post by themselves in the pause.
close() { sleep 3; "$bulkhead" admin close lane --round "$1"; }
# note FILE FOLDER PATH...     Each line has a folder, a path and its agent's answer.
note() {
    for path in "${@:3}"; do
        ask "$2" GET "$path" | python3 -c 'import json, sys; print(json.dumps([*sys.argv[1:], sys.stdin.read()]))' "$2" "$path"
    done >>"$work/expected/$1.jsonl"
}

operators=()
for n in {0..6}; do operators+=(--operator 127.12.12.15); done
"$bulkhead" configure . --port 23700 "${operators[@]}" >/dev/null
for n in {0..6}; do
    "$bulkhead" folder --config "operator-$n/operator.toml"
    "$bulkhead" folder --config "operator-$n/operator.toml" --index 0
done
cp "$examples/lane.bh" .
start_nodes
"$bulkhead" admin deploy lane.bh --shards 1
for pair in shipper=shipper-0 carrier=carrier-0 mover=carrier-1; do
    key=$("$bulkhead" bidder "${pair%=*}" init --cluster cluster.toml --deployment lane)
    "$bulkhead" admin admit lane "${pair#*=}=$key" --bids 100 --sheets 50
done

start_agents shipper carrier mover
ask shipper PUT preferences '{"searches": ["Reno"]}'
ask shipper POST tokens '{"name": "dispatch", "read_only": true}'
ask shipper POST 'loads?last_round=99' "[$(load 101 100)]"
ask shipper POST 'loads?first_round=50&last_round=99' "[$(load 102 100)]"
close 0
bid carrier 1 0
# Only their order tells these two apart.
ask shipper POST rounds/2/postings "[$(load 201 200), $(load 202 200)]"
close 1
eventually shows shipper loads/101 awarded
eventually shows carrier awards '"round":1'
ask carrier PUT webhook '{"url": "http://127.12.12.15:23799/"}'
bid carrier 2 1
ask shipper POST rounds/3/postings "[$(load 301 300), $(load 302 310)]"

"$bulkhead" admin deploy lane.bh --name lane-2 --shards 1
"$bulkhead" admin succeed lane lane-2
accept shipper carrier
eventually ask shipper POST 'loads?first_round=50&last_round=99' "[$(load 501 500)]"
sleep 3
note stored shipper awards events loads preferences tokens
note stored carrier awards events
stop_agents shipper carrier
close 2
bid mover 3 0
accept mover
stop_agents mover
stop_nodes
mkdir "$work/packed"
cp -a "$work/site" "$work/packed"

start_nodes
start_agents shipper carrier mover
close 3
eventually shows shipper awards '"reference":301'
eventually shows carrier awards '"round":2'
eventually shows mover awards '"round":3'
for home in shipper carrier mover; do note afterwards $home awards events; done
mv "$work/expected" "$work/packed"
tar --sort=name --owner=0 --group=0 --numeric-owner --exclude=agent.sock --exclude='*.html' -C "$work/packed" \
    -cJf "$out/versions.tar.xz" site expected
