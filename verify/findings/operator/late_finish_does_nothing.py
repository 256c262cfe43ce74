# Open: finish: 0
"""An operator that was away during a resumption boots once. `refound finish` then says that its nodes can start, and they cannot.
--control: its nodes do not run before `finish`."""

from pathlib import Path

from ops import ALL, CONTROL, main, say, until


def case(s):
    s.found()
    s.power_off(*ALL)
    s.lose_disks(4, 5, 6)
    others = [0, 1, 2, 4, 5, 6]
    s.resume([0, 1, 2], signers=others[:5], finishers=others)
    s.start(*others)
    until("the others are ready", lambda: s.vouch(*others) or all(s.is_whole(n) for n in others), 150)
    if not CONTROL:
        s.start(3)
        say("operator 3 boots:", until("its control node ends", s.dead))
        s.stop(3)
    code, out, err = s.attempt("refound", "finish", s.plan, *s.config(3))
    say("finish:", code, out, err)
    if code:
        return 0
    s.start(3)
    until("it is ready, or has ended", lambda: s.dead() or s.is_whole(3))
    say(s.dead(), Path("c3.log").read_text().splitlines()[-1])
    return int(bool(s.dead()))


main(case)
