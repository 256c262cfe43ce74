# Open: all serve once that worker is back
# Long: it takes over a minute
"""After three lost disks, one of the four survivors reports and signs, and then its worker stays down. Six sound operators run, no shard is served,
and no `vouch` is offered.
--control: the worker that stays down is a lost operator's."""

import re

from ops import ALL, CONTROL, Unstaged, main, say, until


def case(s):
    s.found()
    s.admin("deploy", s.checkout / "examples/lane.bh", "--shards", 1)
    s.ready(*ALL)
    s.power_off(*ALL)
    s.lose_disks(4, 5, 6)
    s.resume([0, 1, 2, 3])
    away = 6 if CONTROL else 3
    others = [n for n in ALL if n != away]
    for name in s.nodes(*ALL):
        if name != f"w{away}.0":
            s.start_node(name)

    def going():
        for n in ALL:
            for words in re.findall(r"bulkhead (vouch (?:--lost )?\d+)", s.status_text(n)):
                say(n, words, s.attempt(*words.split(), *s.access(n)))
        return all(s.is_whole(n) for n in others)

    try:
        until("six serve", going, 60, 5)
        return 0
    except Unstaged:
        say(s.status_text(0))
    s.start(away)
    s.ready(*ALL)
    say("all serve once that worker is back")
    return 1


main(case)
