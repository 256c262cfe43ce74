#!/usr/bin/env bash
# Two operators are down. Three more workers stand still for 1.6 s across the close. A bid reaches their machines meanwhile, over
# a second before the close, and another request follows it just after the close. The bid must count.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
agent() { curl -sS --unix-socket carrier-0/agent.sock "http://agent/v1/$1" "${@:2}"; }
$B agent carrier-0 &>/dev/null &
pids[agent]=$!
eventually 60 agent program || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
agent rounds/0/bids/offers/0/0 -X PUT -d '{"linehaul": 600, "fuel": 1, "transit": 8}' | grep -q saved || exit 2
close=$(($(date +%s) + 30))
$B admin schedule lane --period 20 --first-close $close >/dev/null || exit 2
for n in 5 6; do stop $n.0; done

python3 - $close "${pids[0.0]}" "${pids[1.0]}" "${pids[2.0]}" <<'END'
import os, signal, socket, sys, time
close, *workers = map(int, sys.argv[1:])
links = []

def at(seconds: float) -> None:
    time.sleep(max(0, close + seconds - time.time()))

def bid(round_: int, transit: int) -> None:
    body = f'{{"linehaul": 500, "fuel": 1, "transit": {transit}}}'
    links.append(socket.socket(socket.AF_UNIX))
    links[-1].connect("carrier-0/agent.sock")
    head = f"PUT /v1/rounds/{round_}/bids/offers/0/0 HTTP/1.1\r\nhost: agent\r\ncontent-length: {len(body)}\r\n\r\n"
    links[-1].sendall((head + body).encode())

at(-8)
bid(1, 7)
at(-1.25)
for worker in workers:
    os.kill(worker, signal.SIGSTOP)
bid(0, 9)
is_timely = time.time() < close - 1
at(0.05)
bid(1, 6)
at(0.35)
for worker in workers:
    os.kill(worker, signal.SIGCONT)
at(2)
sys.exit(not is_timely)
END
[ $? = 0 ] || { echo "the machine is too busy to send a bid in time"; exit 77; }
result=$(timeout 120 $B bidder shipper-0 --round 0 results) || exit 2
[[ $result == *'"transit":9'* ]] || bug "a bid that was sent over a second before the close does not count: $result"
exit $STATUS
