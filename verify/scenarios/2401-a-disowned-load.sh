#!/usr/bin/env bash
# A shipper's agent posts a load. The shipper removes its other device and disowns, which strikes that posting, and then adds a
# second load. Once the agent has posted that one, the round closes. Both must be listed.
# Open: a disowned load was not posted again in that round
. "$(dirname "$0")/lib.sh"
site
up || exit 2
market=(--cluster cluster.toml --deployment lane)
$B admin deploy --any-network "$EXAMPLES/lane.bh" &>/dev/null || exit 2
$B admin registrar lane "$($B bidder desk init "${market[@]}")" shipper=2 >/dev/null || exit 2
eventually 60 all_serve || exit 2
$B account office apply "${market[@]}" --role shipper --device office --company Office >code 2>/dev/null || exit 2
$B registrar desk accept office/application.txt >/dev/null || exit 2
$B account phone add-device phone "${market[@]}" <code >/dev/null || exit 2
$B agent office &>/dev/null &
pids[agent]=$!

ask() { curl -fsS --unix-socket office/agent.sock "http://agent/v1/$1" "${@:2}"; }
# add_load REFERENCE: it has as many miles.
add_load() {
    ask 'loads?last_round=1' -d "[{\"reference\": $1, \"parameters\": {\"miles\": $1}, \"inputs\": {\"terms\": $TERMS}}]"
}
is_posted() {
    ask rounds/1/postings | python3 -c "
import json, sys
sys.exit(not any(it['reference'] == $1 and it['status'] == 'saved' for it in json.load(sys.stdin)))"
}
disown_devices() { ask account/disown -X POST | grep '"status":"saved"'; }
is_listed() { ask rounds/1/auctions | grep -q "\"miles\":$1"; }

eventually 60 add_load 600 || exit 2
eventually 60 is_posted 600 || exit 2
$B account office remove-device phone <code >/dev/null || exit 2
# The agent may not have its new key yet.
eventually 60 disown_devices || exit 2
eventually 60 add_load 700 || exit 2
eventually 60 is_posted 700 || exit 2
$B admin close lane --round 0 >/dev/null || exit 2
eventually 60 is_listed 700 || exit 2
ask rounds/1/auctions >auctions.json || exit 2
cat auctions.json && echo
grep -q '"miles":600' auctions.json || bug "a disowned load was not posted again in that round"
exit $STATUS
