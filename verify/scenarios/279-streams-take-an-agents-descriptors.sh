#!/usr/bin/env bash
# A program leaves 300 streams of results open at an agent that may have 256 descriptors. The agent must take a bid, and outlive the next result.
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
# This comes after all the streams.
ask rounds/0/bids/offers/0/0 -X DELETE --max-time 60 >/dev/null || bug "a withdrawal was not taken"

$B admin close lane --round 0 >/dev/null
timeout 120 $B bidder shipper-0 --round 0 results >/dev/null || exit 2
has_exited() { ! kill -0 "${pids[agent]}"; }
has_result() { ask rounds/0/results --max-time 5 | grep -q auctions; }
eventually 60 has_result || bug "the agent gives no result"
# The last thing that it writes for a round.
eventually 60 compgen -G 'carrier-0/journal-*-bids-*' || bug "the agent has not archived its bids"
if has_exited 2>/dev/null; then bug "the agent has exited: $(tail -n 1 agent.log)"; fi
exit $STATUS
