# An independent check of the sheet's new path

The door, the backlog, the intake's sightings, the outage machine and the client's state machine were all rewritten at once.
Somebody who wrote none of it read them, and then tried to make real, unpatched processes lose a saved bid or answer wrongly.
The machine was busy (a load of 20 to 230 on 32 cores), so only safety was judged.

**No run lost a saved sheet, counted a refused one, or gave a wrong result.** Two lesser faults were found and mended.

## The runs

Unless a row says otherwise, the build is that of "Release no more held sheets once the close has passed".

### Fault schedules under overload

`bulkhead-lab run examples/tender.bh --singly --window 15`, with 40 carriers, 20,000 one-bid sheets a round and **all workers on one core**.
Half of a round's sheets are due in its last 0.75 s, which is far more than that core takes. `history.py --crowded` and `bulkhead audit` judged each run.
Only `timely` broke, as it must at this load, and `every_sheet_is_settled`, as the first finding below says. Seeds are those of `chance.py`, without postings.

| faults | agreed | late | closes moved |
| --- | --- | --- | --- |
| none | 11,764 | 8,958 | 0 |
| `omit`, `two-faced` | 24,706 | 16,867 | 0 |
| two `false-outage` | 22,506 | 19,017 | 0 |
| two `overload`, 60 ms | 23,778 | 17,559 | 0 |
| `stingy`, `fickle` | 25,303 | 16,245 | 0 |
| `forge`, `late-seal` | 23,826 | 17,603 | 0 |
| `omit`, `false-outage`, four times the load | 71,267 | 93,449 | 0 |
| two wipes and a rollback at the closes | 23,741 | 17,795 | 0 |
| `omit`, and a kill, a pause and a cut; 2 workers, QUIC, 60 ms | 23,322 | 18,206 | 0 |
| three paused across the close | 41,583 | 0 | 2 |
| all killed, then all paused, across the closes | 41,565 | 0 | 2 |
| three partitioned and a liar; 3 workers | 41,540 | 0 | 2 |
| a blackout in the rush; 2 workers | 41,497 | 0 | 2 |
| seed 7001 | 74,003 | 9,055 | 4 |
| seed 7002 | 48,729 | 34,330 | 0 |
| seed 7003 | 64,171 | 18,870 | 2 |
| seed 7004 | 64,744 | 18,322 | 2 |
| seed 7005 | 72,867 | 10,117 | 3 |

At four times the load the flood cost mostly its senders. In a sample of every second party, none that sent under 5,000 sheets lost one
that was due more than 0.63 s before the close. The largest lost sheets from 11 s before it.

### Agents under overload

Six agents of four parties amended and withdrew 240 slots as fast as they could, each request under a name. Two parties had two rival agents each.
Three agents were killed every few seconds. The workers shared one core with eight busy loops, and were killed, paused and rolled back around the closes,
in two runs beside two cheaters. The rule shows which bid of each party stood. Afterwards, for a third of the slots, the request that stood was repeated for its
verdict, with the next three and the last.

Seeds 2 to 7 had 260,000 requests taken, and 1,349 slots were checked. None was wrong. Five of 480 checking tasks had not finished at the script's limit of 150 s.
Each repeat for an old round reads its whole journal, which probably explains that. Seed 1 repeated every request, and was given up after ten minutes for that reason.

### Commands and agents that lose their folders

Seven parties bid, posted and withdrew, with crashes, old and empty folders, revocations and faults of nodes, on 2 workers and 3 shards.
Seeds 11 (also closes by hand and new schedules), 12 (small quotas) and 13 (`omit`, `lie`): 31 rounds, 647 slots and references, none wrong.

### Lost packets

`namespaces.py loss-1 --fault lying`, two small rounds under reno: all 3,121 sheets were agreed, and all 29 rules hold.

### After the mends

This build also has "Keep a long backlog from holding up the seals". No rule broke but `timely`, in the second and fourth run.

| faults | agreed | late | closes moved |
| --- | --- | --- | --- |
| `omit`, a wipe, and three paused from 0.4 s before a close | 33,010 | 8,506 | 0 |
| `two-faced`, `false-outage`; 2 workers, three times the load (36,082 held, 2,849 released) | 61,191 | 62,007 | 0 |
| `false-outage`, and three paused from 1.3 s before the close | 41,288 | 227 | 2 |
| `omit`, and three partitioned from 1.3 s before it; 2 workers | 37,321 | 4,182 | 2 |

Agents under overload (seed 8, 147 slots) and with lost folders (seed 14, 181 slots and references) had nothing wrong.

## What was found

**The history could not show that a verdict was true.** A client calls a sheet late by itself if it has held it until the agreement. The history said `sent`,
so `history.py` reported thousands of sheets "given up on the word of fewer than three". To excuse every sheet without an answer would have passed a client that gives up on one that it has sent.
So the history now has `held` and `released`. The rule excuses only a sheet that was held, never released, and named in no resend, receipt or refusal.

**A repeat for an old round made the agent journal that round again.** After a saved request the agent takes stock, so that the bid can be amended in an outage.
It did so after a repeat too. For a forgotten round that reserved a range, and took back all of the party's own sheets, once for each later round with such a repeat:
118,844 sheets were taken back, of 3,212 in the round, and its journal grew to 23 MB. The agent now takes no stock for a window that is agreed.

## What was not mended

- **Resends do not heed `Busy`.** A new link, a moved close and the end of `NotReady` each send all that is pending. With seed 7001, 83,000 sheets were resent 955,000 times, counting each operator. Every sheet got its verdict.
- **A repeat for a forgotten round reads the round's whole journal,** twice.
- **No test moves a link between counterparts or control nodes to QUIC.** They now move only after TCP loses a packet, which the relay of `host/tests/quic.rs` cannot bring about. One test shows that the move falls due.

## Three changed tests

- `parity_follows_the_losses` is stricter than before.
- `a_link_that_is_idle_or_is_not_read_stays_on_quic` had become weaker. Its 16 MiB were eight windows of a counterpart's link, and are only two of the link that it uses now. It now leaves 60 MiB unread.
- `a_vote_does_not_queue_behind_products_that_nobody_reads` had no link left of the kind that carries votes. It now has one again, on TCP, beside the one on QUIC.

## Wrong guesses

- That a worker which stands still between two events could sight a late sheet. `FairQueue::more` gives only what had arrived before the clock was read.
- That a copy of a folder could send a posting which its original has called late, since resumed postings share their salt. Only named requests are resumed, and those are journaled at once, so only operators call them late.
