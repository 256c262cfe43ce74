#!/usr/bin/env bash
# Rounds take 300 s. The administrators ask for 3,600 s from round 3 on, which is to close when it would have anyway.
# Open: a schedule for later rounds has moved the close of the open round
. "$(dirname "$0")/lib.sh"
site
up
close=$(($(date +%s) + 300))
lane --period 300 --first-close $close || exit 2
closes_then() { $B status --json | head -1 | python3 -c "import json, sys; sys.exit(json.load(sys.stdin)['deployments'][0]['closes'] // 10**6 != $close)"; }
closes_then || exit 2
$B admin schedule lane --period 3600 --round 3 --first-close $((close + 900)) || exit 2
eventually 5 closes_then || bug "a schedule for later rounds has moved the close of the open round"
exit $STATUS
