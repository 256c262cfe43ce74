#!/usr/bin/env bash
# The workers' syncs fail on the real kernel: their disk is ext4 on a sparse file, whose own file system is full for a moment.
# They stop, and start again with the unwritten pages still in the kernel's cache. A bid that is saved later must outlive a reboot.
UNSHARE=--mount
. "$(dirname "$0")/lib.sh"
site

mount_disk() { mount -o loop pool/volume disk; }
mkdir pool disk
mount -t tmpfs -o size=80m pool pool || exit 77
MOUNTED="$PWD/disk $PWD/pool"
truncate -s 64m pool/volume
if ! { mkfs.ext4 -q -b 4096 pool/volume && fallocate -l 64m pool/volume && mount_disk && fstrim disk; }; then
    echo "it needs ext4 on a loop device"
    exit 77
fi
for n in {0..6}; do
    mkdir disk/$n
    ln -s "$PWD/disk/$n" operator-$n/worker-0
done

up || exit 2
$B admin deploy --any-network "$EXAMPLES/lane.bh" &>/dev/null
admit lane shipper-0 carrier-0 carrier-1 >/dev/null
{ echo round,auction,shipper,miles; seq -f 0,%g,shipper-0,100 0 1999; } >auctions.csv
{ echo round,auction,linehaul,fuel,transit; seq -f 0,%g,700,1,9 0 1999; } >offers.csv
$B admin list lane auctions.csv >/dev/null
eventually 90 all_serve || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
sync -f disk

cat /dev/zero >pool/filler 2>/dev/null
$B bidder carrier-0 --round 0 --patience 300 upload offers offers.csv >/dev/null &
pids[upload]=$!
have_stopped() { for n in {0..6}; do ! kill -0 "${pids[$n.0]}" || return 1; done; }
eventually 90 have_stopped || exit 2
rm pool/filler
for n in {0..6}; do start $n 0; done
wait "${pids[upload]}" || exit 2
$B bidder carrier-1 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2
eventually 90 all_serve || { $B status; tail -n 5 operator-?/0.log; exit 2; }

# As a reboot does, this flushes everything and empties the cache.
for n in {0..6}; do stop $n.0; done
umount disk && eventually 10 mount_disk || exit 2
for n in {0..6}; do start $n 0; done
eventually 90 all_serve || bug "the workers do not serve after the reboot"
$B admin close lane --round 0 >/dev/null
timeout 120 $B bidder shipper-0 --round 0 results | grep '"auction":0,' | grep '"winner":"carrier-1"' || bug "the lowest saved bid has not won"
exit $STATUS
