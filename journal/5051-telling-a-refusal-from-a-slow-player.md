# Telling a refusal from a slow player

**The problem.** The players counted a bid from when it was due, and shared cores and a disk with the nodes. Nation's run had 2,272 unsaved bids that were due 1 s before the close, and no figure said whether they had left their clients.
An independent test then found that in such runs no refused sheet had left 1 s before the close. So the workers' own limit was not known.

**What a report has now.** Each unsaved sheet comes with when it was due, when its client got it, when it left, the last close that was told, and the reason. Every sheet counts in the wait from due to leaving.
The run says that its players fell behind if that wait is over 250 ms for an unsaved sheet or for one sheet in a hundred, or if their tasks waited over 100 ms for a thread. A quarter of a second is the margin that the benchmark's scripts leave before a close.

| option | against |
| --- | --- |
| Read the departures from `history.jsonl` | The slices of a large run keep no history |
| Only count from when a sheet left | It would hide a client that waits for the operators before it signs, which is the product's fault |
| Let the players sign beforehand | A client that chooses its versions cannot, and `sheets.py` already measures that case |
| Always split the cores | The nodes and the players each need most of a machine, at different moments. The published figures would change, and no split was measured |
| **Keep all three times, and let the caller give cores and disks** | The default still shares them, though it now says when that has mattered |

**Shown** on 222 bids, with the players on two cores and paused for the last 3 s before the close. 150 bids were unsaved, and 5 of those were due 1 s before the close, which the old table would have held against the operators.
The new one says that none had left by then, and that the players fell behind. Two small runs without a pause said that they had kept up.

**Not done.** Nothing was run at full size, so the workers' limit is still unknown. A sheet counts as having left once its client has handed it to its links, though a starved player may still be slow to write it. The wait for a thread shows that.
