#!/usr/bin/env bash
# One operator claims that its workers have a small disk. That must not become the size of a deployment for which none was given.
. "$(dirname "$0")/lib.sh"
site
sed -i 's/^disk_mib = .*/disk_mib = 6000/' operator-0/operator.toml
up || exit 2
# Whichever five answer first, the liar is among them.
stop 5.control
stop 6.control
if $B admin deploy "$EXAMPLES/lane.bh" --any-network 2>refusal.txt; then
    bug "one operator's word has sized the deployment: $($B admin limit lane | head -1)"
fi
grep -q 'operator-0 has 6000 MiB.*--disk' refusal.txt || bug "the refusal does not help: $(cat refusal.txt)"
$B admin deploy "$EXAMPLES/lane.bh" --any-network --disk 6000 || bug "a size that all have room for was refused"
exit $STATUS
