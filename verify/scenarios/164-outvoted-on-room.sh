#!/usr/bin/env bash
# Two honest operators state small disks, and refuse a capacity that needs more. Their workers must not be given it to serve.
# Open: a worker serves a capacity that its operator has no room for
. "$(dirname "$0")/lib.sh"
site
sed -i 's/^disk_mib = .*/disk_mib = 20/' operator-{5,6}/operator.toml
up || exit 2
$B admin deploy "$EXAMPLES/business/netting.bh" --any-network --memory 8GiB --disk 4TiB || exit 2
admit netting member-{0..3} || exit 2
eventually 60 all_serve && bug "a worker serves a capacity that its operator has no room for"
[ $STATUS = 1 ] || eventually 60 all_serve 5 || exit 2
exit $STATUS
