# Open: the process runs on without the folder
# Long: it waits a minute for the folder
"""One agent serves two folders, under a supervisor. One folder's disk is full for a moment. That folder is then served no more, and the
process does not exit, so the supervisor never starts it again: its webhook misses the award.

Control: each folder has a process of its own.
"""

import shutil
import subprocess
import time

from lib import CONTROL, Agent, Receiver, lane_load, lane_offer, main, say, until


def case(x):
    (x.dir / "small").mkdir(mode=0o700)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", x.dir / "small"], check=True)
    try:
        shutil.move(x.dir / "c/bidders/shipper-0", x.dir / "small")
        first, second, carrier = Agent(x, "small/shipper-0", start=False), x.bare("shipper-1", start=False), x.bare("carrier-0")
        homes = [first.home] if CONTROL else [first.home, second.home]
        process = x.spawn("agent", "agent", *homes)
        until("it is served", first.window)
        receiver = Receiver()
        first.must("PUT", "webhook", {"url": receiver.url})
        first.must("PUT", "loads/PO-1", lane_load(100))
        x.close(first, carrier)
        carrier.auctions(1)
        carrier.must("PUT", "rounds/1/bids/offers/0/0", lane_offer(50000))
        subprocess.run(["dd", "if=/dev/zero", f"of={x.dir}/small/filler", "bs=4k"], capture_output=True)
        first.tell("POST", "loads", [{"reference": f"N-{it}"} | lane_load(5) for it in range(100)])
        time.sleep(2)
        (x.dir / "small/filler").unlink()
        x.close(carrier)
        for _ in range(60):
            time.sleep(1)
            if process.poll() is not None:
                say("the agent has exited with", process.returncode, "and is started again")
                process = x.spawn("agent", "agent", *homes)
            if "award.made" in receiver.types():
                break
        say("its log ends:", (x.dir / "agent.log").read_text()[-300:])
        say("the webhook has got", receiver.types(), "and the socket answers", first.ask("GET", "status")[0])
        process.kill(), process.wait()
        return "award.made" not in receiver.types() and "a minute after the disk had room again, the process runs on without the folder"
    finally:
        subprocess.run(["umount", "-l", x.dir / "small"])


main(case, "examples/lane.bh", "--members", 2)
