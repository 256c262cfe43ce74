#!/usr/bin/env bash
# No line of any node's log can be written, as when its disk is full or its reader has gone. The nodes lose the lines, and go on.
. "$(dirname "$0")/lib.sh"
site
for n in {0..6}; do
    ln -s /dev/full operator-$n/control.log
    ln -s /dev/full operator-$n/0.log
done
up && lane || bug "the nodes do not serve without their logs"
exit $STATUS
