# Starved workers moved the close (finding 1463)

**How it showed.** A check of the promises slowed simulated workers down 80 times, and the close moved with no outage.

**Cause.** The smallest batch had 256 sheets, which at 160 times is 0.8 s of checks with no heartbeat. Nor was a worker that took fewer in half a second ever `Busy`, so nothing held its bidders back.

**Mend.** A batch has what the last one's pace allows in 100 ms, and `Busy` goes by that size. At 40 times slower, workers now save 4,400 sheets where they saved 4,796.

**Tests.** `no_close_moves_when_starved_workers_are_overloaded`, which failed before, and `however_starved_the_workers_are_they_save_what_they_can_and_move_no_close`, in the lab.

**Still open.** With real processes and 10,000 clients, [the close moved in three runs of three](../1270-no-repeats-into-a-queue.md). The simulator charges nothing for sockets, and there it takes a bare quorum that is 640 times slower: `no_close_moves_when_a_bare_quorum_is_starved` is expected to fail. Its cause may be another.

A worker now logs why it is `out of touch with a quorum`. In two runs of `benchmarks/starved.py`, side by side, the close of the round with the bids did not move. In one, that of the next round did, 45 s later.
Three workers had then had no heartbeat from a fourth for 2 s, and with two operators dead that is an outage. No appeal was open at those three and no sync was late, which had been our two guesses.
What kept that worker silent is not known. Bidders were fetching results and preparing the next round, and had made 15,000 appeals in those 45 s.

**Worse since sheets are taken on arrival.** `no_close_moves_when_starved_workers_are_overloaded` passed before that change, and after it under one schedule. It now fails, unchanged, and is marked as expected to. All its 9,054 sheets are saved. The cause is not traced. On real processes, 160,000 sheets for seven operators on one core moved the close by 141 s beside two cheaters.

With `overload.py` at 35,000 sheets a second on two cores, 13,122 were saved and 248,819 sent again, the close moved, and no result came within 60 s. 4760f03e refused 271,005, and gave results in 1.8 s.

**Mended** in [3020](../3020-lag-is-no-outage.md), which has the causes. Both tests pass.
