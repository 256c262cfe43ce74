#!/usr/bin/env bash
# Members of `netting` bid within their default quotas. Every worker's scratch file would take its whole disk of 20 MiB, so that none
# could store the record. A rule that cannot fit must be refused, with the figure and the setting to change.
UNSHARE=--mount MEMORY=512 DISK=20
. "$(dirname "$0")/lib.sh"
site
for n in {0..6}; do
    mkdir -p operator-$n/worker-0 disk-$n
    cp -a operator-$n/worker-0/. disk-$n
    mount -t tmpfs -o size=20m none operator-$n/worker-0 || exit 77
    MOUNTED+=" $PWD/operator-$n/worker-0"
    cp -a disk-$n/. operator-$n/worker-0
done
up || exit 2
if ! $B admin deploy --any-network "$EXAMPLES/business/netting.bh" 2>refusal.txt; then
    grep -q 'a disk of 20 MiB .* may take [0-9]* MiB .*`disk_mib`' refusal.txt || bug "the refusal does not help: $(cat refusal.txt)"
    # The administrators cannot promise more than the operators have.
    $B admin deploy --any-network "$EXAMPLES/business/netting.bh" --disk 1TiB 2>refusal.txt && bug "a capacity for a larger disk was approved"
    grep -q '`disk_mib` leaves 20 MiB' refusal.txt || bug "the operators' refusal does not help: $(cat refusal.txt)"
    exit $STATUS
fi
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
