#!/usr/bin/env bash
# Members of `netting` bid within their default quotas. The operators have left `disk_mib` at its default, and their disks have 20 MiB, which
# every worker's scratch file takes. No round may be admitted that cannot fit.
UNSHARE=--mount MEMORY=512
. "$(dirname "$0")/lib.sh"
site
# As on hosts of their own: `configure` takes a cluster on loopback for a trial.
sed -i 's/^check_disk = false/check_disk = true/' operator-*/operator.toml
for n in {0..6}; do
    mkdir -p operator-$n/worker-0 disk-$n
    cp -a operator-$n/worker-0/. disk-$n
    mount -t tmpfs -o size=20m none operator-$n/worker-0 || exit 77
    MOUNTED+=" $PWD/operator-$n/worker-0"
    cp -a disk-$n/. operator-$n/worker-0
done
refusals=0
for n in {0..6}; do
    $B folder --config operator-$n/operator.toml --index 0 2>&1 | grep -q '^error.* 20 MiB .*`disk_mib`' && refusals=$((refusals + 1))
done
# No worker starts without a folder, so no bid can be taken.
[ $refusals = 7 ] && exit 0
up || exit 2
$B admin deploy --any-network "$EXAMPLES/business/netting.bh" 2>/dev/null || exit 2
{ echo auction; seq 0 39; } >netting.csv
$B admin list netting netting.csv --round 0 || exit 2
admit netting bank-0 >/dev/null
admit netting member-{0..63} >quota.txt 2>&1
eventually 60 all_serve || exit 2
slots=$(grep -o '[0-9]* slots' quota.txt | head -1 | cut -d' ' -f1)
"$B-lab" hostile $(printf -- '--folder=member-%d ' {0..63}) fill --round 0 --auctions 40 --slots $slots --bids $((slots * 40)) --sheets 4 || exit 2
$B admin close netting --round 0 || exit 2

is_full() { grep -q 'No space left' operator-*/0.log && grep -q '^error' operator-*/0.log; }
is_stored() { ! ls -d operator-*/worker-0/journal-intake-d0-r0-* >/dev/null 2>&1; }
has_ended() { is_full || is_stored; }
eventually 700 has_ended || exit 2
! is_full || bug "a worker has stopped for a full disk, in a round that was admitted"
exit $STATUS
