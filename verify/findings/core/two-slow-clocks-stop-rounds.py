# Open: they go on once one clock is set
# Long: it takes over a minute
# Needs: FAKETIME_LIB
"""Two operators are down, and two of the other five have clocks that are an hour slow.

It needs FAKETIME_LIB (Debian's libfaketimeMT.so.1). With --control one clock is slow.
"""

import time

from rig import Rig, say, script, until


def play(control):
    rig = Rig(workers=1)
    rig.deploy(["shipper-0", "carrier-0"])
    carrier = rig.agents["carrier-0"]
    rig.schedule(6)

    def published():
        return (carrier.get("status")["latest_results"] or {"round": -1})["round"]

    until("a round", lambda: published() >= 0)
    rig.m.kill([5, 6])
    for it in [4] if control else [3, 4]:
        rig.set_clock(it, -3600)
    time.sleep(2)
    first, began = published(), time.time()
    while published() <= first + 1 and time.time() < began + 60:
        time.sleep(0.5)
    is_stuck = published() <= first + 1
    say("rounds have stopped for 60 s" if is_stuck else f"two rounds have ended after {time.time() - began:.0f} s")
    if is_stuck:
        for it in 0, 3:
            say(rig.m.attempt("status", "--admin-key", f"{it}=admin.key", seconds=20)[1])
        rig.set_clock(3, 0)
        until("rounds go on", lambda: published() > first + 1)
        say("they go on once one clock is set")
    return int(is_stuck)


script(play)
