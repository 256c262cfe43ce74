# An independent attack on the changes for speed

Wide gates, folded openings, the choice of circuits by the seals, five hops to agree, early heads and pushed calendars were read by
somebody who had written none of them, looking for a leak, a changed result, a false name, a loss or a halt. A finding had to run
against stock honest nodes. Two did, and both stop the exchange. Both are in the log's timeouts, and none in the cryptography.

## What broke
The log has no rule against a leader who leaves entries out, since the next honest leader puts them in. So whoever can make every
honest leader's view fail keeps all seals out for ever, while blocks go on becoming final. `crates/log/tests/simulated/censors.rs` has
two cheaters that vote against each honest view before it begins, and never build on an honest block.

1. **A cheater counted twice.** Since [journal 133](133-how-long-to-wait-for-a-leader.md) a view is given up at once when those who have
   voted against it and those who are away come to three. A cheater could be both: it votes against the view, and its pulses say that it
   does not vote. With the other cheater that made three, on any network. The guess stops after seven failed views, but the other cheater
   led every seventh, and its block reset the count. No honest entry got in during 300 views. Now nobody who has given up counts as away.
2. **Cheaters' blocks kept the patience short.** Patience is measured to the nearest quorum, and doubled only after three failed views
   with no final block between them. With three honest operators near the cheaters and two 100 ms away, the near ones always gave up before
   the distant votes came, and the cheaters' own blocks reset the doubling. No honest entry got in during 800 views. The reset is older
   than the changes for speed. Now a *drought* lasts until three different leaders have had a block become final, for one of those is honest.
   The patience doubles with each full turn of a drought, and after two turns nothing is guessed. A drought outlasts a consensus epoch, since
   a cheater can end one in each of its blocks.

| the longest of three waits for the honest operators' entries | before | after |
| --- | --- | --- |
| counted twice, 30 ms a hop | never | 0.13 to 0.19 s |
| cheaters nearby, two operators 100 ms away | never | about 1 s |

The second attack still costs that second, each time. Letting one honest operator's waiting entries drive the patience was considered and left:
all five honest voters must grow patient, also those who have submitted nothing, and a cheater's entries can be made to wait at will.

**Wrong guesses.** The first cheaters were stock nodes that only voted falsely. They built on honest blocks that had been notarized
in failed views, and so let the entries in after 3.5 s. And at 40 ms the second attack failed, because the margin for flushes covered the distance.

## What held, by reading
- **One mask on two values.** The circuits follow from the seals in the log, whose hash every vector signs. A template has its own series
  of blocks and one cursor that only moves on. Hash maps in `circuit` are only looked up, the global counter of routes orders only local work,
  and floats appear only in the forecast. The cache of memory per bid is shared with the rehearsal, but does not depend on the circuits.
- **The rehearsal** zeroes the shares before it runs, so what it makes the pool prepare follows from public data.
- **A value opened with its flag** is zeroed under the released flag. Reordering moves openings past an abort statement, which only records a
  name: the abort is already in each flag.
- **Folds.** Framing takes five signed pairs of halves on one polynomial, three of them honest, so that polynomial is the true one.
- **Making us work.** A node tells nobody but the asker about a block that it has not started, so two cheaters cannot borrow an honest
  third voice to drive the pool on.
- **Early heads** are functions of the log, the held sheets, the seeds and the carry, all of which stay on disk until publication.

Sixty fresh seeds of the simulator, from 1,000,400 on, kept every promise with the mends in. They restarted shards 406 times. Seven of them took the
prepared circuits and 26 the unprepared ones. The cheaters that make their own books claim to have prepared everything. None claims too little.

## Not demonstrated, and worth a look
- What a cheater can make a worker buffer grew with the streams and the declared link: about 9 MB for each of eight streams at 60 ms and 1 Gbit/s,
  for each shard and live window. It is bounded, but not charged to the worker's memory.
- A bidder believes the schedule that the three most recent speakers share. Two cheaters can side with an operator that is cut off from the log and
  connects last, until any other operator speaks again.

## The fault tests that these changes altered
Those of the cheaters are stricter: they now say why an entry was rejected, and whose it was. Those of `joint` and of secrecy check the same of
the new types. The simulator's bound of three moves of a close is now for each shard and not for each window, as the product's is; each move still needs three honest operators.

One was wrong. `holds_that_are_voided_cost_only_time` demands that a voided hold really gets a seal rejected. Since leaders assemble seals, the cheater's
announcement has only a hop's lead, and on one site that is less than a flush: it won in 5 seeds of 10, and an unrelated change made the test's own seed one of
the others. Every promise held in all ten. That run stays, and a second, 30 ms a hop, must show the rejection. There it came in 16 seeds of 16.
