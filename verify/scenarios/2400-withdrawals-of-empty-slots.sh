#!/usr/bin/env bash
# A carrier with `--bids 4` bids four times. It then sends many quotas of withdrawals of empty slots, and one withdrawal
# fifty times. Its other bids can still be withdrawn at once.
. "$(dirname "$0")/lib.sh"
site
printf '%s\n' auction,shipper,miles {0..10},shipper-0,100 >auctions.csv
up || exit 2
$B admin deploy --any-network "$EXAMPLES/lane.bh" &>/dev/null || exit 2
admit lane shipper-0 >/dev/null || exit 2
key=$($B bidder carrier-0 init --cluster cluster.toml --deployment lane)
$B admin admit lane "carrier-0=$key" --bids 4 --sheets 10 >/dev/null || exit 2
$B admin list lane auctions.csv >/dev/null || exit 2
eventually 60 all_serve || exit 2
$B agent carrier-0 &>/dev/null &
pids[agent]=$!

ask() { curl -fsS --unix-socket carrier-0/agent.sock "http://agent/v1/$1" "${@:2}"; }
# send FIELD AUCTION...: one request, with a row for each auction. It fails unless that is saved.
send() {
    local auction rows=
    for auction in "${@:2}"; do rows+=",{\"auction\": $auction, $1}"; done
    ask rounds/0/bids/offers -d "[${rows:1}]" | grep '"status":"saved"'
}
WITHDRAW='"withdraw": true'

eventually 60 ask rounds/0/bids || exit 2
send "\"value\": $OFFER" 0 1 2 3 || exit 2
send "$WITHDRAW" 4 5 6 7 || exit 2
send "$WITHDRAW" 0 8 9 10 || exit 2
for _ in {1..50}; do
    send "$WITHDRAW" 0 4 5 6 7 >/dev/null || { bug "a repeated withdrawal was not saved"; break; }
done
send "$WITHDRAW" 1 2 || bug "a withdrawal of saved bids was refused for want of quota"
exit $STATUS
