#!/usr/bin/env bash
# A rule with four shards takes a bid in each, and is retired. A worker must then give back the descriptors that it took for them.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
$B admin deploy --any-network "$EXAMPLES/lane.bh" --shards 4 &>/dev/null || exit 2
admit lane shipper-0 carrier-0 >/dev/null
{
    echo round,auction,shipper,miles
    for auction in {0..3}; do echo 0,$auction,shipper-0,100; done
} >auctions.csv
$B admin list lane auctions.csv >/dev/null
eventually 60 all_serve || exit 2
for auction in {0..3}; do $B bidder carrier-0 --round 0 bid offers $auction "$OFFER" >/dev/null || exit 2; done
$B admin retire lane >/dev/null || exit 2
# A rule that takes loads has one more round than the open ones.
$B admin close lane --round 2 >/dev/null || exit 2
timeout 120 $B bidder carrier-0 --round 0 results >/dev/null || exit 2

count() { ls -l "/proc/${pids[0.0]}/fd" | grep -c "$1"; }
# A worker with no shard has five sockets, and one shard's links would be twelve more.
has_let_go() { [ "$(count socket:)" -gt 0 ] && [ "$(count socket:)" -lt 12 ] && [ "$(count grants-)" = 0 ]; }
eventually 120 has_let_go 2>/dev/null || bug "finished shards keep descriptors: $(count socket:) sockets and $(count grants-) journals"
exit $STATUS
