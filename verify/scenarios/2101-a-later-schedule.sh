#!/usr/bin/env bash
# Rounds take 300 s. The administrators ask for 3,600 s from round 3 on, which is to close when it would have anyway.
. "$(dirname "$0")/lib.sh"
site
up
close=$(($(date +%s) + 300))
lane --period 300 --first-close $close || exit 2
closes_then() { $B status --json | head -1 | python3 -c "import json, sys; sys.exit(json.load(sys.stdin)['deployments'][0]['closes'] // 10**6 != $close)"; }
closes_then || exit 2
$B admin schedule lane --period 3600 --round 3 --first-close $((close + 900)) || exit 2
eventually 5 closes_then || bug "a schedule for later rounds has moved the close of the open round"
$B admin schedule lane --round 5 || exit 2
eventually 5 closes_then || bug "closing later rounds by hand has stopped the clock of the open round"
! $B admin schedule lane --period 60 --round 2 --first-close $((close + 100)) || bug "round 2 was set to close before round 1"

# The earlier rounds really close by their own schedule.
close=$(($(date +%s) + 8))
$B admin schedule lane --period 4 --first-close $close || exit 2
$B admin schedule lane --period 3600 --round 3 --first-close $((close + 3600)) || exit 2
close=$((close + 3600))
eventually 60 closes_then || bug "the later schedule has not begun with its round"
$B status | grep -q 'round 3' || bug "the later schedule has begun with another round"
exit $STATUS
