#!/usr/bin/env bash
# A worker's folder passes for a small `disk_mib`, which is then raised beyond what other files have left of its disk. The worker must refuse
# the new figure as `bulkhead folder` would have, and must still start with the old one.
UNSHARE=--mount
. "$(dirname "$0")/lib.sh"
site
mkdir operator-0/worker-0
mount -t tmpfs -o size=20m none operator-0/worker-0 || exit 77
MOUNTED=$PWD/operator-0/worker-0
state() { sed -i "s/^disk_mib = .*/disk_mib = $1/; s/^check_disk = .*/check_disk = true/" operator-0/operator.toml; }
# The worker has too little free for either figure, so it warns of that if it is not refused.
has_decided() { grep -q '`disk_mib`' operator-0/0.log; }
is_refused() {
    : >operator-0/0.log
    start 0 0
    eventually 60 has_decided || exit 2
    stop 0.0
    grep -q '^error.*`disk_mib`' operator-0/0.log
}

state 8
folder 0 0
head -c 15M /dev/zero >operator-0/worker-0/other-files
state 18
is_refused || bug "a worker took a raised figure that its disk has no room for"
state 8
is_refused && bug "a worker could not start again with the figure that had passed"
exit $STATUS
