#!/usr/bin/env bash
# Operators on hosts of their own leave `disk_mib` at its default, and a worker's disk has 20 MiB. Quotas are admitted for `disk_mib`, so that
# worker must get no folder and must not start, until the file says what it has. A disk that records have since filled in part keeps no worker down.
UNSHARE=--mount
. "$(dirname "$0")/lib.sh"
SITE=$(mktemp -d)
cd "$SITE" || exit 2
admin=$($B keygen --out admin.key)
for n in {0..6}; do
    words+=(--operator 192.0.2.1$n --key "$($B keygen --out operator-$n/identity.key)" --admin "$admin")
done
$B configure . --port 24000 --workers-per-host 2 "${words[@]}" &>/dev/null || exit 2
mkdir operator-0/disk
mount -t tmpfs -o size=20m none operator-0/disk || exit 77
MOUNTED=$PWD/operator-0/disk
sed -i 's|^folder = "worker-\(.\)"|folder = "disk/\1"\nlisten = "127.0.0.1:2401\1"|' operator-0/operator.toml
state() { sed -i "s/^disk_mib = .*/disk_mib = $1/" operator-0/operator.toml; }
gets_folder() { $B folder --config operator-0/operator.toml --index "$@" >/dev/null; }
# Each worker here has too little free, so it warns of that if it is not refused.
has_decided() { grep -q '`disk_mib`' refusal.txt; }
is_refused() {
    : >refusal.txt
    $B worker --config operator-0/operator.toml 2>refusal.txt &
    pids[0.0]=$!
    eventually 60 has_decided || exit 2
    stop 0.0
    grep -q '^error.*`disk_mib`' refusal.txt
}

gets_folder 0 2>refusal.txt && bug "a disk of 20 MiB got a folder for 4 TiB"
grep -q ' 20 MiB .*`disk_mib` is 4194304' refusal.txt || bug "the refusal does not help: $(cat refusal.txt)"
state 16
gets_folder 0 || bug "a disk that has the room got no folder"
gets_folder 1 2>/dev/null && bug "two workers were each promised most of one disk"
state 21
is_refused || bug "a worker started on a disk that is smaller than stated"
state 16
head -c 10M /dev/zero >operator-0/disk/records
is_refused && bug "a worker could not start again on the disk that it had: $(cat refusal.txt)"
# A file system that is part of a pool shrinks as the others grow.
mount -o remount,size=12m operator-0/disk || exit 77
is_refused && bug "a worker could not start again on a disk that has shrunk: $(cat refusal.txt)"
gets_folder 0 --replaces 1 || bug "a folder with data could not be admitted again"

mkdir operator-0/smaller
mount -t tmpfs -o size=12m none operator-0/smaller || exit 77
MOUNTED+=" $PWD/operator-0/smaller"
cp -a operator-0/disk/0 operator-0/smaller/
sed -i 's|^folder = "disk/|folder = "smaller/|' operator-0/operator.toml
[ "$(stat -f -c %i operator-0/disk)" = "$(stat -f -c %i operator-0/smaller)" ] || is_refused || bug "a worker started on a smaller disk, to which its folder was copied"
exit $STATUS
