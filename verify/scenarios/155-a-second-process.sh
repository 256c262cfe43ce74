#!/usr/bin/env bash
# A node is started a second time by mistake, on its own folder and on a copy. That must not cost the running one its witness.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
witnesses() { grep -lsF "$(realpath operator-0)/" /dev/shm/bulkhead-witness-*; }
has_both() { [ "$(witnesses | wc -l)" = 2 ]; }
eventually 60 has_both || exit 2

kill -STOP "${pids[0.control]}" "${pids[0.0]}"
cp -r operator-0 operator-copy
kill -CONT "${pids[0.control]}" "${pids[0.0]}"
for operator in 0 copy; do
    for node in control worker; do
        timeout 60 $B $node --config operator-$operator/operator.toml 2>/dev/null
        [ $? = 1 ] || exit 2
    done
done
has_both || bug "a process that could not start has removed a running node's witness"
exit $STATUS
