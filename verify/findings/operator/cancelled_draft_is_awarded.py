# Open: WRONG: a load that was called cancelled
# Needs: OLD_BIN
"""After the upgrade, a draft that one device has called `cancelled` is resumed by the other, and awarded.
--control: it is cancelled on the device that resumes.
--backup: there is no second device. A backup from before the upgrade is restored after the cancellation."""

import os
import shutil
import signal
import sys
import time

from old_market import OldMarket
from ops import CONTROL, main, say, until


def case(s):
    m = OldMarket(s)
    has_backup = "--backup" in sys.argv
    if not has_backup:
        s.fresh_folder("lane-shipper-0", "second")
        m.device("second")
    devices = m.agents[1:]
    # 4760f03e's docs/loads.md: "Give two devices one load only with the same values and options."
    for agent in devices:
        m.add(905, "first_round=3&last_round=30", agent=agent)
    if has_backup:
        s.kill("agent-lane-shipper-0", signal.SIGTERM)
        shutil.copytree("lane-shipper-0", "backup", ignore=shutil.ignore_patterns("agent.sock"))
        s.agent("lane-shipper-0")
    m.migrate()
    canceller = m.shipper if CONTROL else devices[-1]
    say("cancel:", s.run("shipper", canceller.home, "cancel", 905))
    m.close()
    until("the load is called cancelled", lambda: m.load(905, canceller)["state"] == "cancelled", 30)
    say("that device says:", m.load(905, canceller)["state"])
    m.close()
    if has_backup and not CONTROL:
        s.kill("agent-lane-shipper-0", signal.SIGTERM)
        shutil.rmtree("lane-shipper-0")
        os.rename("backup", "lane-shipper-0")
        s.agent("lane-shipper-0")
        time.sleep(3)
    m.resume("lane-shipper-0")
    m.close()
    auction = m.auction(905)
    if auction is None:
        return 0
    m.bid(auction, 800)
    [result] = m.close()
    time.sleep(2)
    say("the devices now say:", [m.load(905, it)["state"] for it in devices])
    if result["public"]["winner"]:
        say("WRONG: a load that was called cancelled is awarded")
    return int(bool(result["public"]["winner"]))


main(case)
