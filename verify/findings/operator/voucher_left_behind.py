# Mended: prove: 0
# Long: it takes minutes
"""After a resumption one survivor alone has the old vouchers. If it is paused for a while, the others send those rounds to their cold stores without
them, and never ask again.
When it later replaces its disk, no award of those rounds can be proved.
--control: it is never paused."""

import glob
import os
import shutil
import signal
import time
from pathlib import Path

from ops import ALL, CONTROL, Unstaged, main, say, until


def cold(s, n):
    os.makedirs(f"cold-{n}")
    for it in (f"office-{n}/server", f"operator-{n}"):
        with open(f"{it}/operator.toml", "a") as file:
            file.write(f'\n[cold_store]\nkeep_rounds = 0\nfolder = "{s.dir}/cold-{n}"\n')


def case(s):
    s.found(start=False, old_seeds_s=1)
    for n in ALL:
        if n != 4:
            cold(s, n)
    s.start(*ALL)
    s.ready(*ALL)
    s.admin("deploy", s.checkout / "examples/lane.bh", "--shards", 1)
    s.admit("lane", "carrier-0", "shipper-0")
    s.run("bidder", "lane-shipper-0", "--round", 1, "post", 17, '{"miles": 500}')
    s.admin("close", "lane")
    s.run("bidder", "lane-shipper-0", "results")
    s.stop(5, 6)
    s.run("bidder", "lane-shipper-0", "--round", 1, "bid", "terms", 0, '{"reserve": 150000, "max_transit": 48}')
    s.run("bidder", "lane-carrier-0", "--round", 1, "bid", "offers", 0, '{"linehaul": 90000, "fuel": 40, "transit": 30}')
    for n in range(3):
        s.attempt("renew", *s.access(n))
    for r in range(1, 12):
        s.admin("close", "lane", "--round", r)
        s.run("bidder", "lane-shipper-0", "--round", r, "results")
    until("the seeds are erased", lambda: "seeds-erased" in Path("c4.log").read_text())
    s.power_off(*ALL)
    s.lose_disks(0, 1, 2, 3)
    for n in range(4):
        shutil.rmtree(f"cold-{n}")
        os.mkdir(f"cold-{n}")
    say(s.resume([4, 5, 6]).split("WARNING")[0])
    s.start(*ALL)
    others = [n for n in ALL if n != 4]
    if not CONTROL:

        def has(r):
            return any(glob.glob(f"operator-{n}/worker-0/journal-record-d0-r{r}-*") for n in others)

        until("another has round 1's record", lambda: has(1), pause=0.002)
        s.procs["w4.0"].send_signal(signal.SIGSTOP)
        say("paused; vouchers elsewhere:", [it for it in glob.glob("operator-*/worker-0/journal-voucher-d0-r1-*") if "-4/" not in it])
    try:
        until("round 1 is cold", lambda: all(glob.glob(f"cold-{n}/**/d0-0/r000000000001-s0/contents", recursive=True) for n in others), 60)
    except Unstaged as error:
        say(error)
    s.procs["w4.0"].send_signal(signal.SIGCONT)
    say("it runs")
    s.ready(*ALL)
    time.sleep(45)
    say("objects of round 1:", {n: len(glob.glob(f"cold-{n}/**/d0-0/r000000000001-s0/*", recursive=True)) for n in others})

    def prove():
        return s.attempt("bidder", "lane-carrier-0", "--round", 1, "prove", "award", 0, timeout=80)

    shutil.copytree("lane-carrier-0", "copy")
    say("before the replacement, prove:", s.attempt("bidder", "copy", "--round", 1, "prove", "award", 0, timeout=80)[::2])
    s.ready(*ALL)
    s.replace_disk(4)
    s.ready(*ALL)
    code, out, err = prove()
    say("prove:", code, out[:100], err)
    return int(bool(code))


main(case)
