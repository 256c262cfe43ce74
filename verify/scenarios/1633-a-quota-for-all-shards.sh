#!/usr/bin/env bash
# Under a rule with groups, a carrier with `--bids 2` bids twice in each of two groups, which fall into different shards.
# Open: a bid within the quota for its shard was refused
. "$(dirname "$0")/lib.sh"
site
sed 's/miles: u16) {/miles: u16, region: u8) {/; s/group per round/group per region/' "$EXAMPLES/fleet.bh" >fleet.bh
printf '%s\n' auction,shipper,miles,region {0,1},shipper-0,100,0 {2,3},shipper-0,100,1 >auctions.csv
up || exit 2
$B admin deploy fleet.bh --any-network --shards 2 || exit 2
key=$($B bidder carrier-0 init --cluster cluster.toml --deployment fleet)
$B admin admit fleet "carrier-0=$key" --bids 2 --sheets 100 || exit 2
$B admin list fleet auctions.csv || exit 2
eventually 60 all_serve || exit 2
bid() { $B bidder carrier-0 --round 0 bid offers "$1" "$OFFER" &>answer; }
bid 0 && bid 2 || exit 2
if ! { bid 1 && bid 3; }; then
    grep "past its quota of 2 bids" answer || exit 2
    bug "a bid within the quota for its shard was refused"
fi
exit $STATUS
