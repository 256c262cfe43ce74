#!/usr/bin/env bash
# An operator's four workers are on four hosts, and all keep their data under one path. Each has its host's disk to itself.
UNSHARE=--mount
. "$(dirname "$0")/lib.sh"
SITE=$(mktemp -d)
cd "$SITE" || exit 2
admin=$($B keygen --out admin.key)
for n in {0..6}; do
    words+=(--operator 192.0.2.1$n,192.0.2.2$n,192.0.2.3$n,192.0.2.4$n --key "$($B keygen --out operator-$n/identity.key)" --admin "$admin")
done
$B configure . --disk 16 "${words[@]}" &>/dev/null || exit 2
mkdir data
mount -t tmpfs -o size=20m none data || exit 77
MOUNTED=$PWD/data
sed -i "s|^folder = \"worker-.\"|folder = \"$PWD/data/worker\"|" operator-0/operator.toml
$B folder --config operator-0/operator.toml --index 0 || bug "a disk that has the room got no folder"
exit $STATUS
