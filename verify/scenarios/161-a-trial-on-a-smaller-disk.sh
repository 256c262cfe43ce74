#!/usr/bin/env bash
# `configure` takes a cluster on loopback for a trial, and turns off the check of the disk. So a worker on 20 MiB gets a folder, and
# quotas are then admitted for 4 TiB. `161-a-disk-smaller-than-stated.sh` shows what follows, if its `sed` is left out.
# Open: a trial's worker got a folder on a disk that is smaller than stated
UNSHARE=--mount
. "$(dirname "$0")/lib.sh"
site
mkdir -p operator-0/worker-0
mount -t tmpfs -o size=20m none operator-0/worker-0 || exit 77
MOUNTED=$PWD/operator-0/worker-0
stated_mib=$(sed -n 's/^disk_mib = //p' operator-0/operator.toml)
[ -n "$stated_mib" ] || exit 2
if folder 0 0 2>/dev/null && [ -n "$(ls operator-0/worker-0)" ] && [ "$stated_mib" -gt 20 ]; then
    bug "a trial's worker got a folder on a disk that is smaller than stated"
fi
exit $STATUS
