# Open: journal intake-\S+ it is damaged
"""A migration's `report`, `plan` and `sign` pass over a damaged intake journal. `finish` fails on it, when the old release, which would mend it, may
no longer run.
--control: no damage."""

from old import agree, flip, step, unpack
from ops import CONTROL, main, say


def case(s):
    unpack(s, "protocol-13")
    if not CONTROL:
        flip("operator-0/worker-0/journal-intake-d0-r3-s0-0/0000000000000000")
    plan = agree(s)
    answers = [step(s, 0, "finish", plan) for _ in range(2)]
    say(answers[1])
    return int(bool(answers[1][0]))


main(case)
