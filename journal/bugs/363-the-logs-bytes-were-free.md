# 363. The log's bytes were free (finding 63)

## How it showed
One operator filled its blocks with motions that nobody had signed, and handed the other leaders a few bytes of rubbish so that views kept turning. Honest control
nodes grew by 2 to 3.4 MiB a second. All six stopped when their disks were full, and stopped again at each start.

## Cause
The log ordered any bytes. Honest leaders proposed whatever a peer sent, voters looked only at a block's weight, and nothing limited how fast views turned.
Findings [64](364-outrun.md) and [65](365-one-long-lot.md) have the same cause.

## Mend
The log now has a judge (`consensus::Judge`), which is a ledger of its own (`control::judge`). The rules and the bound are in
[the threat model](../../docs/threat-model.md#what-cheaters-can-add-to-the-log).

- An entry that the ledger rejects is dropped from the mempool, and is no work. That covers forgeries, replayed motions and repeated seals.
- A leader tries each entry after the blocks below its own, so an honest block has no void entry at all.
- A voter does the same before it votes, and charges the leader for void entries, for unilateral ones (`Incarnation`, `Seat`) and for empty blocks.

We judge before the vote, and do not charge afterwards for what had no effect. A voter that cannot tell a true motion from rubbish has to allow each leader
a megabyte at any time, and cheaters could spend an honest leader's by enacting the same motion one block sooner. Here what honest operators ask for is free.

Three things keep cheaters from spending an honest leader's allowance. It has a purse for each signer. A block that the log passes over is paid back. And the two
empty blocks after one with entries are free, since cheaters can make those necessary.

## Tests
- `lab/tests/log/stuffed.rs`: the first demonstration, and two cheaters who sign true entries as fast as the ledger takes them.
- `control::judge` and `consensus::allowance` have the cases: repeats, padding, long continuations, blocks after an epoch's end, and a day's refill.

On real processes, an honest control node had 1 MiB after 45 s of the `stuff` cheater. With the judge and the allowances taken out it had 135 MiB.

`holds_that_are_voided_cost_only_time` looked in the log for a seal that was refused as superseded. No honest leader proposes one now, so it looks for the same
refusal at the worker that submitted the seal. The lab's cheaters that want void entries in the log get a judge that takes anything (`cheaters::credulity`).

## What it cost
- A control node keeps a second ledger, without the agreed windows.
- An entry's signatures are checked when it arrives or before the vote, and no longer after delivery. So a node also checks the seals that come too late to count. The time was not measured.
- A voter or leader that lacks an ancestor of a block with entries fetches it first.
- An operator that restarts without end is slowed to about three announcements a minute, after about 500.
- After a long stall with three operators faulty, an empty block that is needed may wait 43 s.

## An independent attack
It found that voters refused a leader that had restarted ([117](417-a-restarted-leader-was-refused.md)), and that a quick cheater could still hold a laggard to one block
in each round trip ([118](418-one-block-at-a-time.md)). Both are mended. On real processes, two `stuff` cheaters beside two power cuts of all control nodes, and so beside wary voting,
did no harm: the log was back within 6 s each time, the rounds were cleared, and an honest control node held 208 KiB. By reading, no honest entry that the judge drops is one that the log
would have taken at that point, and a cheater gets one `Continuation` only for each shard of the first open window. Two control nodes that were killed and started
twice a second, 36 times, changed no result either.

A second attack found that lower true certificates filled a laggard's memory ([142](442-a-laggard-held-the-whole-log.md)). Spinning epochs, empty blocks and floods of continuations [held](../302-leads-log.md).
