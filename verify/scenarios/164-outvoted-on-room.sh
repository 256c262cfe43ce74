#!/usr/bin/env bash
# Two honest operators state small disks, and refuse a capacity that needs more. Their workers must not be given it to serve, until they have the room.
. "$(dirname "$0")/lib.sh"
site
sed -i 's/^disk_mib = .*/disk_mib = 20/' operator-{5,6}/operator.toml
up || exit 2
$B admin deploy "$EXAMPLES/business/netting.bh" --any-network --memory 8GiB --disk 4TiB || exit 2
admit netting member-{0..3} || exit 2
has_decided() { all_serve || [ "$(grep -l shard-withheld operator-{5,6}/control.log | wc -l)" = 2 ]; }
eventually 60 has_decided || exit 2
if all_serve; then
    bug "a worker serves a capacity that its operator has no room for"
    exit $STATUS
fi
grep -q 'shard-withheld.*`disk_mib` leaves 20 MiB\|`disk_mib` leaves 20 MiB.*shard-withheld' operator-5/control.log || bug "the log does not say why"
eventually 60 all_serve 5 || bug "the five that have the room do not serve, or others do too"

stop 5.control
sed -i 's/^disk_mib = .*/disk_mib = 4194304/' operator-5/operator.toml
start 5 control
eventually 60 all_serve 6 || bug "an operator that has made room does not serve"
exit $STATUS
