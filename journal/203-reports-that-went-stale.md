# Reports that went stale

## The problem
Writing down the argument for "a saved bid is never lost" showed a step that the code did not earn. A recovering worker collects a report from each
peer. A peer that has just lost its own disk reports an empty book. We counted such a peer among those that are faulty *at that time*, but kept its report
for as long as our recovery took.

So four signers of a sheet could lose their disks one after another. Each told us that it had nothing, caught up, and was not heard again. We then had
six reports, went on, and lacked a sheet that we had signed for. Three such recoveries lose a saved bid, with no cheater and never more than two operators
recovering at once. The test takes twelve lost disks in one window, and messages that are lost at just the wrong time. No seed of the simulator had found it,
and the model of four operators cannot, since there a quorum of peers is all of them.

Old copies of disks do the same on the path that needs five reports.

## Options
| | |
| --- | --- |
| Never count a peer that is behind | Safe, but after a power cut everybody is behind, and three empty disks would wait for each other for ever |
| Let such reports expire | A timer would decide whether a bid is lost |
| **Ask again** | Each request carries the asker's tick, and the answer repeats it. A peer that was behind when we first heard it, and still is when it answers a later request, was behind all the time between. Reports count together only if those stretches share a moment |

The last is the double collect of atomic snapshots. It adds no message and no timer. It costs a tick and a round trip, and only a recovery that needs a peer that is behind pays that.

## A sibling
A shard that moves between one operator's workers handed over its sheets and its own book, but not its lists of other operators' books. A cheater can show its book
to just three honest operators. If all three moved the shard after the seal was in the log, nobody honest had the list, and the window stood still for good. The lists under
the log's seals now move too. No others are needed, since a move voids the acknowledgements that are not yet in the log.

## A wrong guess
We had taken "everybody has told us all that they have, so waiting could bring nothing more" for obvious. It was true only of peers that could learn nothing more themselves.
