# Open: the worker is killed by hand
# Long: it takes two minutes
"""Two operators are down. A third one's worker can no longer be reached from outside, but still reaches its own control node.

Its spare has a whole mirror and stays idle, so no round ends. `drain` does not help. With --control the worker is paused
instead, which cuts it off from its control node too.
"""

import re
import signal
import time

from rig import Rig, say, script, until


def play(is_control):
    rig = Rig(workers=1, spares=1)
    m = rig.m
    rig.deploy(["shipper-0", "carrier-0"])
    rig.schedule(6)
    carrier = rig.agents["carrier-0"]

    def published():
        return (carrier.get("status")["latest_results"] or {"round": -1})["round"]

    m.kill([5, 6])
    first = published()
    until("rounds go on with five", lambda: published() > first + 1)
    [status] = [it for it in rig.statuses() if it["operator"] == 0]
    [index] = [index for index, it in enumerate(status["workers"]) if it["shards"]]
    address, owner, spare = status["workers"][index]["address"], (0, f"worker-{index}"), (0, f"worker-{1 - index}")

    def is_mirrored():
        return m.log(spare).read_text().count("mirror-whole") > m.log(owner).read_text().count("mirror-dropped")

    until("the spare has a whole mirror", is_mirrored)

    if is_control:
        m.signal([owner], signal.SIGSTOP)
    else:
        rig.block(0, ("input", f'iifname "line" meta l4proto {{ tcp, udp }} th dport {address.split(":")[1]}'))
    struck, number = time.time(), carrier.window()[0]

    def goes_on(seconds):
        end = time.time() + seconds
        while time.time() < end and published() <= number:
            time.sleep(0.5)
        say(f"{time.time() - struck:.0f} s after the fault, results are up to round {published()}; it struck in round {number}")
        return published() > number

    if goes_on(70):
        return 0
    print(*(it for it in m.attempt("status", "--admin-key", "0=admin.key")[1].splitlines() if re.match(r"operator|  (worker|program|[A-Z])", it)), sep="\n")
    say("the spare has a whole mirror:", is_mirrored())
    say("drain:", m.attempt("drain", address, "--admin-key", "0=admin.key", seconds=30))
    goes_on(1)
    say("the worker is killed by hand")
    m.kill_nodes([owner])
    goes_on(50)
    return 1


script(play)
