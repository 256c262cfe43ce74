# A short freeze at the close lost a timely bid

**Found** by reading, when [arrivals were first timed](../4000-when-a-sheet-came.md#what-is-left). A review of the design found the same for a cut of 1 to 2 s.

**How it showed.** Two operators were down, and three more workers were stopped from 1.25 s before the close until 0.35 s after it. A bid that was sent at the start did not count, and the shipper got the carrier's earlier one.

**Cause.** The kernel knows only when a link's latest bytes came, and the thread that notes the earlier ones stood still too. A gap of under 2 s was no outage.

**Mend.** [Five must receive in the last second](../5130-five-must-receive-in-the-last-second.md), or the close moves.

**Tests.** `verify/scenarios/5131-a-short-freeze-at-the-close.sh` fails on the last release. `last_second` has tests in `intake`, in the lab and among the models.

The host's test of a process that stands still was expected to fail, and no host can pass it. It now asserts what the host does owe: that no late frame passes for timely.

Three tests in `intake` lose all messages for a second just before the close, and require that the sheet counts with no move. Such a silence now moves the close. So they say that the workers lag, and keep their timing and their assertions.

A second reader found that this and other changes had left some tests weaker.

- Each of the three now has a variant without lag, in which the close moves and a timely sheet counts. One of them is about a sheet that only one operator has, which cannot count. Its variant bounds the seal's delay, and adds a timely sheet.
- Two standstills that must move nothing had been put earlier, and one shortened, to pass. The bench lost the heartbeats that were sent to a stopped worker, where a real link keeps them. `Scene::pause` keeps them, and the first spans pass with it. The later spans stay, for links that lose them.
- `slow_clock::nor_do_they_if_another_of_them_has_a_fast_clock` had its outage lengthened from 4 to 18 s. The old case is back as `nor_after_an_outage_of_a_part_of_the_rush`. It gets its five seals, and asserts that the close now moves. An outage of 4 s in the rush should move the close, and the old assertion only showed that the proposals had not agreed.
