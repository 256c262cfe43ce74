#!/usr/bin/env bash
# `one` fills a worker by its quotas. Those are lowered from round 2 on, and then its capacity is lowered too. Its room must not go to `two`
# while rounds 0 and 1 are open at their full quotas, and must once they have closed.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
for name in one two; do
    sed "s/program netting/program $name/" "$EXAMPLES/business/netting.bh" >$name.bh
    $B admin deploy $name.bh --any-network --memory 4GiB >/dev/null || exit 2
done
init() { for n in {0..63}; do echo member-$n=$($B bidder $1-$n init --cluster cluster.toml --deployment $1); done; }
$B admin limit two --disk 3TiB >/dev/null || exit 2
$B admin admit one $(init one) || exit 2
keys=$(init two)
$B admin limit one member --bids 1 --sheets 1 --slots 1 >/dev/null || exit 2
$B admin limit one --disk 20000 >/dev/null || exit 2
if $B admin --patience 5 admit two $keys 2>refusal.txt; then
    bug "the room of two open rounds was given away"
    exit $STATUS
fi
grep -q '`disk_mib`' refusal.txt || exit 2

eventually 60 all_serve || exit 2
for round in 0 1; do $B admin close one --round $round || exit 2; done
eventually 60 $B admin admit two $keys || bug "the room of two closed rounds was not freed"
exit $STATUS
