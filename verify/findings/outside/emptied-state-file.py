# Open: BUG: the agent runs, has no webhook
"""The file of the agent's state is cut to nothing, as by a restore that ran out of room. The agent starts without a word, and its webhook is gone."""

import glob
import os

from stage import BULKHEAD, CONTROL, lane_load, main, until


def case(stage):
    stage.up("examples/lane.bh")
    shipper = stage.agent("shipper-0")
    shipper.must("PUT", "webhook", {"url": "http://127.0.0.1:9/tms"})
    shipper.must("PUT", "loads/PO-1", lane_load(320, 70000))
    shipper.stop()
    [file] = glob.glob(shipper.folder + "/**/journal-agent-*-state-*/0000000000000000", recursive=True)
    # The control cuts it too, but leaves the header.
    os.truncate(file, 4096 if CONTROL else 0)
    again = stage.spawn([BULKHEAD, "agent", shipper.folder], shipper.log + "2")
    until(lambda: again.poll() is not None or shipper.ask("GET", "status")[1]["cluster"] == "connected", "the agent")
    log = open(shipper.log + "2").read()
    print("exit:", again.poll(), "log:", log)
    if again.poll() is None and "journal" not in log and shipper.must("GET", "webhook") is None:
        return "the agent runs, has no webhook, and has named no damage"


main(case)
