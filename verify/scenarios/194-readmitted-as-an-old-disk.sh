#!/usr/bin/env bash
# Three operators restore a backup of their worker's folder after a reboot, and say so with `bulkhead folder --replaces`, which
# "admits it again as an old disk". So none may trust its disk, or ask to be vouched for. Their files still have an earlier release's `grace = true`.
. "$(dirname "$0")/lib.sh"
site
sed -i '/^\[policy\]/a grace = true' operator-*/operator.toml
grep -q "^grace = true" operator-0/operator.toml || exit 2
up
lane || exit 2
grep -q grace-ignored operator-0/0.log || bug "nobody is told that the grace period is gone"
bid() { $B bidder "$1" --round 0 bid "$2" 0 "$3" | grep -q saved; }
signal() { for n in "${@:2}"; do kill "-$1" "${pids[$n.0]}"; done; }
bid shipper-0 terms "$TERMS" || exit 2
bid carrier-1 offers '{"linehaul": 800, "fuel": 0, "transit": 9}' || exit 2
signal STOP 0 1 2
for n in 0 1 2; do cp -a operator-$n/worker-0 backup-$n; done
signal CONT 0 1 2
stop 5.0; stop 6.0
bid carrier-0 offers "$OFFER" || exit 2
echo "carrier-0's bid is saved"
signal STOP 3 4
for n in 0 1 2; do
    stop $n.0
    forget_witnesses operator-$n/worker-0
    rm -rf operator-$n/worker-0
    cp -a backup-$n operator-$n/worker-0
    folder $n 0 --replaces 1
    echo "--- restored" >>operator-$n/0.log
done
for n in 0 1 2 5 6; do start $n 0; done
sleep 15
has_trusted() { sed -n '/--- restored/,$p' operator-$1/0.log | grep -qE 'intake-(after-grace|from-current-disk)|bulkhead vouch [0-9]'; }
for n in 0 1 2; do
    ! has_trusted $n || bug "a folder that was admitted as an old disk has been trusted"
done
timeout 10 $B admin close lane --round 0 &>/dev/null
sleep 5
signal CONT 3 4
timeout 60 $B admin close lane --round 0 &>/dev/null
result=$(timeout 120 $B bidder carrier-0 --round 0 results --all) || exit 2
[[ $result == *'"winner":"carrier-0"'* ]] || bug "the cheapest saved bid has not won"
exit $STATUS
