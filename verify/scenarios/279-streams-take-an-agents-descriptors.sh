#!/usr/bin/env bash
# A program leaves 300 streams of results open at an agent that may have 256 descriptors. The agent must outlive the next result.
# Open: the agent has exited
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2

$B agent carrier-0 &>agent.log &
pids[agent]=$!
ask() { curl -fsS --unix-socket carrier-0/agent.sock "${@:2}" "http://agent/v1/$1"; }
eventually 60 ask rounds/0/bids/offers/0/0 -X PUT -H 'Content-Type: application/json' -d "$OFFER" || exit 2

python3 -c "
import resource, socket, time
resource.prlimit(${pids[agent]}, resource.RLIMIT_NOFILE, (256, 256))
streams = [socket.socket(socket.AF_UNIX) for _ in range(300)]
for stream in streams:
    stream.connect('carrier-0/agent.sock')
    stream.sendall(b'GET /v1/results HTTP/1.1\r\nHost: agent\r\n\r\n')
open('streams-are-open', 'w')
time.sleep(600)" &
pids[streams]=$!
eventually 60 test -e streams-are-open || exit 2
has_all_descriptors() { [ "$(ls "/proc/${pids[agent]}/fd" | wc -l)" -ge 256 ]; }
eventually 20 has_all_descriptors

$B admin close lane --round 0 >/dev/null
timeout 120 $B bidder shipper-0 --round 0 results >/dev/null || exit 2
has_exited() { ! kill -0 "${pids[agent]}"; }
if eventually 60 has_exited 2>/dev/null; then bug "the agent has exited: $(tail -n 1 agent.log)"; fi
exit $STATUS
