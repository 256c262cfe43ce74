# Open: not done after
# Long: it takes over a minute
"""Three operators replace a disk, one after another as the runbook says. `admin schedule` then fails, although all seven are ready and it has set the deadline.
--spares: three operators' spares take over instead, and the dead workers are drained. --control: only two operators."""

import sys
import time

from ops import ALL, CONTROL, main, say, until

SPARES = "--spares" in sys.argv


def case(s):
    s.found(workers=1 + SPARES, spares=int(SPARES))
    s.admin("deploy", s.checkout / "examples/lane.bh", "--shards", 1, "--period", 600, "--first-close", int(time.time()) + 600)
    s.ready(*ALL)
    for n in range(2 if CONTROL else 3):
        if SPARES:

            def workers():
                return sorted(s.status(n)["workers"], key=lambda it: it["address"])

            [(index, owner)] = [it for it in enumerate(workers()) if it[1]["shards"]]
            s.kill(f"w{n}.{index}")
            until("the spare serves", lambda: workers()[1 - index]["serving"], 60, 1)
            s.run("drain", owner["address"], *s.access(n))
        else:
            s.replace_disk(n)
        s.ready(*ALL)
    code, out, err = s.try_admin("--patience", 25, "schedule", "lane", "--period", 600, "--first-close", int(time.time()) + 3000, "--round", 0)
    say(code, out, err)
    say(*[it for it in s.status_text(0).splitlines() if "program" in it])
    return int(bool(code))


main(case)
