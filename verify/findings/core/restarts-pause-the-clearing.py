# Open: the result came \d+ s after five sound operators were up
# Long: it takes three minutes
"""A worker that is stopped cleanly and started again while a round waits for others then sits that round out for as long again,
up to ten minutes.

Three operators' workers crash while a round is being cleared. Operator 0 restarts its own worker with SIGTERM: three times at once, and
then after 12, 22 and 42 s.
One of the three comes back, so five sound operators are in touch. With --control operator 0 restarts only once.
"""

import re
import signal
import time

from rig import HERE, NotStaged, Rig, say, script, until


def play(is_control):
    rig = Rig(workers=1)
    m, worker = rig.m, lambda operator: (operator, "worker-0")
    rig.deploy(["carrier-0"], HERE / "slow.bh")
    carrier = rig.agents["carrier-0"]
    (rig.folder / "auctions.csv").write_text("round,miles\n0,1\n")
    rig.run("admin", "list", "lane", "auctions.csv")
    if carrier.ask("PUT", "rounds/0/bids/offers/0/0?wait_ms=60000", 7)[0] != 200:
        raise NotStaged("the bid was not saved")
    m.kill_nodes([worker(5), worker(6)])
    closing = m.command("admin", "close", "lane")
    until("round 0 is agreed", lambda: carrier.get("status")["window"]["round"] == 1)
    m.kill_nodes([worker(4)])
    closing.wait()

    def has_result():
        return carrier.get("status")["latest_results"]

    time.sleep(2)
    if has_result():
        raise NotStaged("the round was cleared before the third worker was killed")

    def starts():
        return m.log(worker(0)).read_text().count("shard-restarted")

    for restart in range(1, 2 if is_control else 8):
        m.signal([worker(0)], signal.SIGTERM)
        m.await_exits([worker(0)], 0)
        rig.start_node(worker(0))
        until("the worker is back", lambda: starts() >= restart)
        time.sleep({4: 12, 5: 22, 6: 42}.get(restart, 2))
    rig.start_node(worker(4))
    healed = time.time()
    until("the result", has_result, 130)
    pauses = re.findall(r"it waits (\d+) s", m.log(worker(0)).read_text())
    say("the result came", round(time.time() - healed), "s after five sound operators were up. The worker's pauses:", pauses)
    return int(time.time() - healed > 70 and bool(pauses))


script(play)
