# Mended: withdraw-all -> 200
# Long: its pause must fall on the close, which needs idle cores
"""A rule of two stages. A carrier has a saved bid in the second only, and sends `withdraw-all` just after the first has closed.

Three control nodes pause for 1.5 s at that close, which only widens the moment before the log agrees on it.
With --control the request is sent once the first stage's results are out.
"""

import signal

from rig import HERE, NotStaged, Rig, say, script, sleep_until, until


def play(control):
    rig = Rig(workers=1)
    rig.deploy(["shipper-0", "carrier-0"], HERE / "two.bh")
    shipper, carrier = rig.agents["shipper-0"], rig.agents["carrier-0"]
    shipper.ask("PUT", "loads/1", {"parameters": {"miles": 1}, "inputs": {"terms": {"reserve": 9000, "max_transit": 9}}})
    for _ in range(2):
        rig.run("admin", "close", "lane")
    rig.schedule(10)
    until("the listing", lambda: carrier.get("rounds/1/auctions"))
    _, close = carrier.window()
    if carrier.ask("PUT", "rounds/1/bids/finals/0/0", {"linehaul": 5000, "transit": 1})[0] != 200:
        raise NotStaged("the bid was not saved")
    controls = [(it, "control") for it in range(3)]
    sleep_until(close - 0.1)
    rig.m.signal(controls, signal.SIGSTOP)
    sleep_until(close + 0.5)
    say("the agent shows", carrier.get("status")["window"])
    finish = control or carrier.begin("DELETE", "rounds/1/bids")
    sleep_until(close + 1.4)
    rig.m.signal(controls, signal.SIGCONT)
    if control:
        until("the first results", lambda: carrier.get("rounds/1/results"))
        finish = carrier.begin("DELETE", "rounds/1/bids")
    code, answer = finish()
    say("withdraw-all ->", code, answer)
    stages = until("the results", lambda: len(found := shipper.get("rounds/1/results") or []) == 2 and found)
    say("the second stage:", public := stages[1]["auctions"][0]["public"])
    return int(answer.get("status") == "refused" and public["total2"] == 0)


script(play)
