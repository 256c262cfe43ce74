# Open: they go on once the worker is back
# Long: it takes over a minute
"""Two operators are down. A third's worker crashes, is restarted at once, and dies for good before it has recovered.

Its link to one peer is down for those seconds, which is what keeps it from recovering. With --control it is not restarted.
"""

import signal
import time

from rig import Rig, say, script, switch, until


def play(control):
    rig = Rig(workers=1, spares=1)
    rig.deploy(["shipper-0", "carrier-0"])
    carrier = rig.agents["carrier-0"]
    rig.schedule(6)

    def published():
        return (carrier.get("status")["latest_results"] or {"round": -1})["round"]

    until("a round", lambda: published() >= 0)
    logs = {name: rig.m.log((0, name)) for name in rig.m.names[1:]}
    spare = until("a mirror", lambda: next((name for name, log in logs.items() if "mirror-whole" in log.read_text()), None))
    [owner] = [(0, name) for name in logs if name != spare]
    rig.m.kill([5, 6])
    first = published()
    until("another round", lambda: published() > first)
    if not control:
        rig.block(
            1,
            ("input", f"ip saddr {switch.ADDRESSES[0]} meta l4proto {{ tcp, udp }} th dport {{ 24001, 24002 }}"),
            ("input", f"ip saddr {switch.ADDRESSES[0]} meta l4proto {{ tcp, udp }} th sport {{ 24001, 24002 }}"),
        )
        # On idle cores the restart wins the race with the spare by itself.
        rig.m.signal([(0, "control")], signal.SIGSTOP)
        rig.m.kill_nodes([owner])
        rig.start_node(owner)
        time.sleep(1.5)
        rig.m.signal([(0, "control")], signal.SIGCONT)
        time.sleep(3)
    rig.m.kill_nodes([owner])
    rig.unblock(1)
    first, began = published(), time.time()
    while published() <= first + 1 and time.time() < began + 60:
        time.sleep(0.5)
    is_stuck = published() <= first + 1
    say("no round ends in 60 s" if is_stuck else f"two rounds have ended after {time.time() - began:.0f} s")
    if is_stuck:
        say(rig.m.attempt("status", "--admin-key", "0=admin.key", seconds=20)[1])
        rig.start_node(owner)
        until("rounds go on", lambda: published() > first + 1)
        say("they go on once the worker is back")
    return int(is_stuck)


script(play)
