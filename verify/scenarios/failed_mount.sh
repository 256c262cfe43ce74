#!/usr/bin/env bash
# Five workers are started while their disks are not mounted. Under one mount point lies a folder that was made there by mistake.
# None of them may run, no good folder may be retired, and the saved bids must count.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
# The first five operators give the receipts.
stop 5.0
stop 6.0
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2
start 5 0
start 6 0

for n in {0..4}; do
    stop $n.0
    mv operator-$n/worker-0 operator-$n/disk
    [ $n = 1 ] || mkdir operator-$n/worker-0
done
folder 0 0
# Operator 4 has mounted a copy of the disk of operator 3.
cp -r operator-3/disk/* operator-4/worker-0
for n in {0..4}; do
    timeout 30 $B worker --config operator-$n/operator.toml 2>said.txt
    code=$?
    echo "operator $n exits with $code: $(tail -n 1 said.txt)"
    [ $code = $((n == 0 ? 3 : 1)) ] || bug "a worker has run without its disk"
done
[ ! -e operator-1/worker-0 ] && [ -z "$(ls operator-2/worker-0)" ] || bug "a worker has made a folder"

for n in {0..4}; do
    rm -rf operator-$n/worker-0
    mv operator-$n/disk operator-$n/worker-0
    start $n 0
done
eventually 90 all_serve || bug "the good folders do not serve again"
$B admin close lane --round 0 >/dev/null
timeout 90 $B bidder shipper-0 --round 0 results | grep '"winner":"carrier-0"' || bug "the saved bids are lost"

# A disk goes away under a running worker. It must stop, and not keep the next round's sheets under the mount point.
mv operator-6/worker-0 operator-6/disk
mkdir operator-6/worker-0
$B admin close lane --round 1 >/dev/null
has_stopped() { ! kill -0 "${pids[6.0]}"; }
eventually 60 has_stopped && [ -z "$(ls operator-6/worker-0)" ] || bug "a worker has gone on under its mount point"
exit $STATUS
