# Open: error: not done after
# Long: it takes over a minute
"""The last step of a resumption, `admin schedule`, never ends well: it exits with 1, although it has set the deadline.
--control: all seven lose power, and none loses its disk."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from ops import ALL, CONTROL, main, say


def case(s):
    s.found()
    s.admin("deploy", s.checkout / "examples/lane.bh", "--period", 600, "--first-close", int(time.time()) + 600)
    s.ready(*ALL)
    s.power_off(*ALL)
    if not CONTROL:
        s.lose_disks(4, 5, 6)
        s.resume([0, 1, 2, 3])
    s.start(*ALL)
    s.ready(*ALL)
    words = ("--patience", os.environ.get("PATIENCE", 40), "schedule", "lane", "--period", 600, "--first-close", int(time.time()) + 900, "--round", 0)
    with ThreadPoolExecutor(7) as administrators:
        answers = list(administrators.map(lambda n: s.try_admin(*words, who=[n]), ALL))
    say("exit codes:", [it[0] for it in answers], answers[0][1], answers[0][2])
    [line] = [it for it in s.status_text(0).splitlines() if "program" in it]
    say("all seven are ready:", all(s.is_whole(n) for n in ALL), "|", line)
    if "closes in" not in line:
        return 2
    return int(any(it[0] for it in answers))


main(case)
