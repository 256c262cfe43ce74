#!/usr/bin/env bash
# The administrators close round 0 early by hand, and then ask for round 1 to close when round 0 would have.
. "$(dirname "$0")/lib.sh"
site
up
close=$(($(date +%s) + 600))
lane --period 3600 --first-close $close || exit 2
$B admin close lane || exit 2
closes_then() { $B status --json | head -1 | python3 -c "import json, sys; sys.exit(json.load(sys.stdin)['deployments'][0]['closes'] // 10**6 != $close)"; }
if ! $B admin schedule lane --period 3600 --first-close $close 2>refusal.txt; then
    grep -q 'Give --round' refusal.txt || exit 2
    $B admin schedule lane --period 3600 --first-close $close --round 1 || exit 2
fi
eventually 20 closes_then || bug "admin schedule has exited with 0, and the open round does not close at the time that it was given"
exit $STATUS
