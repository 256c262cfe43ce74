#!/usr/bin/env bash
# Every node and bidder gets only 4 bytes of `TCP_INFO`, as under QEMU's user mode. A round must still have its result.
command -v cc >/dev/null || { echo "it needs a C compiler"; exit 77; }
. "$(dirname "$0")/lib.sh"
site
cc -shared -fPIC -o short.so -x c - <<'END' || exit 2
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

int getsockopt(int socket, int level, int name, void *value, socklen_t *length) {
    if (level == IPPROTO_TCP && name == TCP_INFO) *length = 4;
    return syscall(SYS_getsockopt, socket, level, name, value, length);
}
END
export LD_PRELOAD=$PWD/short.so
is_won() {
    up && lane &&
        $B bidder shipper-0 --round 0 bid terms 0 "$TERMS" && $B bidder carrier-0 --round 0 bid offers 0 "$OFFER" &&
        $B admin close lane && timeout 60 $B bidder carrier-0 --round 0 results | grep '"winner":"carrier-0"'
}
is_won >/dev/null || bug "the round has no result"
# A node looks at its connections every 2 s.
sleep 3
! grep -q panicked operator-*/*.log || bug "a node has panicked"
exit $STATUS
