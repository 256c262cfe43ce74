# Open: a deployment has that name already
"""After the migration, versions that ran side by side are the markets `lane` and `lane-2`. The changelog's `admin succeed lane lane.bh` is then declined.
--control: with a `--name` of its own."""

from old import agree, unpack
from ops import ALL, CONTROL, main, say


def case(s):
    unpack(s, "versions")
    plan = agree(s)
    for n in ALL:
        s.refound(n, "finish", plan)
    s.start(*ALL)
    s.ready(*ALL)
    answer = s.try_admin("succeed", "lane", s.checkout / "examples/lane.bh", *("--name", "next") * CONTROL)
    say(answer)
    return int(bool(answer[0]))


main(case)
