# Resting bids: a design and a model, not built

## The problem
A carrier's bid counts in one run. In rounds of 10 s nobody can trade by hand, and a standing bid needs its agent to be on.
A load's terms already [rest](2240-terms-rest-in-the-clearing-shard.md), in rows that name any party, input and slot. So pads, epochs and the hand-over need nothing new. The open question is how a sheet addresses a load that is not running.

## Options
None is built or measured.

| a sheet names | for | against |
| --- | --- | --- |
| The load's id | Rows stay in one shard | A second kind of address in sheets, quotas, routing, the table, listings and clients |
| Only an open run. Withdrawals between runs cross the log | No new address | A person can bid for only 10 s of each minute |
| **A number in the round, which every live load gets** | Sheets, versions, quotas, networks and routing stay as they are. Every row is visited in every round, so the ledger keeps nothing about bids | Listings have the waiting loads too, and rows change shards as numbers change |

The last is proposed. A round's numbers exist only once the round before is agreed, so no bid can be signed too early.
If moving the rows proves dear, give a load a number with the same remainder in every round, and allow gaps.

## The rules
1. An input may say `rests`. Under such a rule a round lists its waiting loads after its runs. They take sheets, and are not cleared.
2. A resting row is a bid of version 0. What stands after a window's sheets rests. An equivocation or an overdraft leaves nothing.
3. A floor or a disowning drops its party's resting rows, if it was signed for the first open round. One that was signed ahead would drop later bids. Extracts carry these parties as they carry the overdrawn.
4. A barred row is dropped, and not just passed over. A carrier outside the network cannot see the load to withdraw, and a suspended one has been told that its bids are void.
5. A round whose sheets are lost empties the book, since they may have had withdrawals. A void window must apply its sheets, or do the same.
6. A *single* row lapses at its party's next award, which the next listing's news has.
7. A run that offers the load to a carrier uses that carrier's rows up. Otherwise one that dropped would win again.
8. A change of terms counts towards the limit of three while the load waits too. Today only a change in a run does, since no other can be made.

`verify/models/tests/resting_bids.rs` holds what each run counts against what the carrier believes, over four rounds. It passes, and fails without any one of its eight safeguards.
It leaves out shards, pads, room, equivocation, overdrafts, disowning and void windows.

## Still to decide
- **Disk.** The book must leave the record, or it takes 305 GB a day at 10 s. A store of four books needs its own recovery, and the audit needs another source.
- **Room.** A saved row is never evicted, so each party's resting rows need a limit that intake can apply at any point of the log.
- **Telling the carrier** what rests, and why a row has gone: a request for one's own rows, under three equal answers.
- **A group's input**, such as a limit on trucks, must rest too, or a carrier whose phone is off has no limit.
- **Loads with one run** must pay nothing, as they do for terms.
