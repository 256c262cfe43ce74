#!/usr/bin/env bash
# Whatever a bidder or a node needs after a power cut is synced: its files, and the name of each folder above them that is new.
# A library that is loaded into the commands notes each sync, so this needs a C compiler.
. "$(dirname "$0")/lib.sh"
site
cc -shared -fPIC -o syncs.so -x c - <<'END' || exit 77
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    FILE *log = fopen(getenv("SYNCS"), "a");
    if (readlink(link, path, sizeof path - 1) > 0) fprintf(log, "%s\n", path);
    fclose(log);
    return syscall(SYS_fsync, file);
}
END

# syncs "PATH..." COMMAND...
syncs() {
    : >syncs.txt
    SYNCS=$PWD/syncs.txt LD_PRELOAD=$PWD/syncs.so "$B" "${@:2}" >/dev/null 2>&1 || exit 2
    for path in $1; do
        grep -qxF "$(realpath -m "$path")" syncs.txt || bug "\`$2\` has not synced $path"
    done
}
syncs ". a a/b a/b/bidder.toml.new a/b/identity.key" bidder a/b init --cluster cluster.toml --deployment lane
syncs ". c c/d c/d/key" keygen --out c/d/key
sed -i 's|^folder = "control"|folder = "e/f"|' operator-0/operator.toml
syncs "operator-0 operator-0/e operator-0/e/f" folder --config operator-0/operator.toml
syncs ". g g/cluster.toml g/operator-0 g/operator-0/operator.toml" configure g $(printf -- '--operator 127.0.0.1 %.0s' {0..6})
exit $STATUS
