# A model that runs the real intake

**The problem.** That a saved bid is never lost rests on receipts, seals, recovery and moves together. The simulator is weak just there: a receipt from an
ended life that still counted was [caught by 0 of 250 seeds](71-what-the-simulator-found.md#missed). We wanted every order of events, at four operators.

Stateright must copy and hash states, and an `Intake` allows neither.

| option | |
| --- | --- |
| an abstract model | we had one of 55 lines. It checks the argument, and goes on passing whatever the code does |
| derive `Clone` and `Hash` | signatures, retry timers and the order of sheets would keep equal states apart. Not tried |
| replay the whole run for each step | we reckoned milliseconds a step, and so thousands of states. Not tried |
| a summary of each process, with one history that leads to it (kept) | each pair of a summary and an input is run once on a real `Intake`, and remembered |

The real `Ledger` judges seals and the real `Tally` judges receipts in the same way. The bidder may have got any subset of the receipts, so they need no steps of their own.

The risk is a summary that leaves out something that matters. So a step that is reached by a second history is run on that one too, and must give the same.
That check fired twice. We first blamed the journal and added its hash to the summary, which was wrong. The cause was in one of the model's own planted bugs, which
made up reports that overwrote true ones or that the real code ignores.

With closing, sealing and logging as three steps, and the cheater's seal at any time, the search ran for 36 s before that check stopped it. An operator that closes
early only gives fewer receipts, so they became one step. **With up to two restarts, lost disks or moves it now clears 2,072,138 states**, in 20 to 36 s on four
threads of a very busy machine, the four searches below included. It found no defect in the code.

| taken out, in the model's wiring | shortest run that loses a saved sheet |
| --- | --- |
| crash vectors | 11 steps |
| one peer's report in a recovery | 10 |
| no receipt after the seal | 5 |
| a moved shard knows that its disk is empty | 9 |

Since the code is real, so may the bugs be. We applied six of `checks/bugs` to it, and the unchanged search found each in under 8 s: `superseded-receipt`,
`recovery-from-four`, `receipt-after-the-seal`, `recovery-adopts-nothing`, `four-receipts` and `four-seals`.

**What it leaves out.** Holds are granted freely, so it says nothing of whether a sealed book can be fetched. There is one sheet, so no quota, and no clock, so no
moved close. A report arrives at once or never. And whether a worker judges its disk rightly, where [three bugs were](82-attacking-the-handover.md), is an input
to the model: that code does I/O, and still has only its staged tests.

## A summary that did leave something out
That check failed in one run of CI, and in none of 14 repeats, since the threads decide which history comes second. Two processes with one summary left their heirs different journals.
Sightings that come after the close promise nothing, and are written only with the next record that must be synced. The summary said "on disk" of whatever a process could hand over.

We first suspected a change to fetching, but the model has no ticks and never reaches it. The first probe then found no difference, because the probe itself caused a sync.

The summary now also says what a process that starts on the journal would have, and a saved sheet must be there. With that, what an heir gets follows from the summary.
For a sheet outside the book, two histories may differ in which step syncs it, so the check leaves that one new field out.
