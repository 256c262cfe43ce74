#!/usr/bin/env bash
# Operators 5 and 6 are outvoted on room. A bid is saved, and operator 0's machine reboots. The bid must get its result without a person.
. "$(dirname "$0")/lib.sh"
site
sed -i 's/^disk_mib = .*/disk_mib = 20000/' operator-{5,6}/operator.toml
up || exit 2
$B admin deploy "$SCENARIOS/bulky.bh" --any-network --memory 8GiB --disk 4TiB || exit 2
admit bulky carrier-0 || exit 2
{ echo round,auction,base; for round in {0..9}; do echo $round,0,1; done; } >listing.csv
$B admin list bulky listing.csv || exit 2
for round in {0..3}; do
    $B bidder carrier-0 --round $round bid quotes 0 $((round == 1 ? 50 : 500)) || exit 2
    $B admin close bulky --round $round || exit 2
    timeout 60 $B bidder carrier-0 --round $round results >/dev/null || exit 2
done
$B bidder carrier-0 --round 4 bid quotes 0 500 || exit 2

stop 0.0
stop 0.control
forget_witnesses operator-0
start 0 control
start 0 0
eventually 60 all_serve
timeout 60 $B admin close bulky --round 4
timeout 60 $B bidder carrier-0 --round 4 results || bug "a saved bid has no result, with all 14 nodes up"
exit $STATUS
