#!/usr/bin/env bash
# Five administrators found a cluster while its control nodes stand still for longer than one answer may take.
. "$(dirname "$0")/lib.sh"
site
for n in {0..4}; do start $n control; done
codes() { $B status | sed -n 's/^ *code *\([0-9]*\).*/\1/p'; }
has_five_codes() { [ "$(codes | tee codes.txt | wc -l)" = 5 ]; }
eventually 60 has_five_codes || exit 2
kill -STOP "${pids[@]}"
$B found $(cat codes.txt) &
founding=$!
sleep 4
kill -CONT "${pids[@]}"
wait $founding || bug "bulkhead found has given up after one silence"
exit $STATUS
