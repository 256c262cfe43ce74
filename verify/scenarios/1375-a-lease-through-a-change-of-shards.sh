#!/usr/bin/env bash
# A shipper borrows postings in round 2. Round 4 has another number of shards, and six others empty the pool there.
# CONTROL=1 keeps the number of shards.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
# With two shards, these have that of shipper-0.
flooders=(shipper-{2,4,6,8,10,12})
$B admin deploy --any-network "$EXAMPLES/lane.bh" --shards 1 --memory 1GiB --disk 8GiB --for-rtt-ms 1 --for-mbit 10000 >/dev/null || exit 2
admit lane shipper-0 "${flooders[@]}" >/dev/null || exit 2
$B admin limit lane shipper-0 "${flooders[@]}" --postings 1 --sheets 100 --borrow yes >/dev/null || exit 2
$B admin limit lane --pool 29 >/dev/null || exit 2
close_two() { for _ in 1 2; do $B admin close lane >/dev/null || exit 2; done; }
# The quotas hold from round 2.
close_two
[ -n "$CONTROL" ] || $B admin shards lane 2 >/dev/null || exit 2
eventually 60 all_serve || exit 2

# post PARTY ROUND FIRST COUNT
post() {
    { echo reference,miles; seq -f %.0f,100 $3 $(($3 + $4 - 1)); } >$1.csv
    $B bidder $1 --round $2 --patience 10 post-file $1.csv &>/dev/null
}
flood() {
    local first=0 count
    for count in 16 4; do
        while post $1 5 $((first += 100)) $count; do :; done
    done
}
post shipper-0 3 0 16 || exit 2
close_two
floods=()
for party in "${flooders[@]}"; do
    flood $party &
    floods+=($!)
done
wait "${floods[@]}"
post shipper-0 5 100 16 || bug "a flood has taken the lease"
exit $STATUS
