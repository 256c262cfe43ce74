# A revoked party bid on through workers that were cut off, and won (finding 221)

**How it showed.** An independent tester cut three workers from their own control nodes, with real processes and no cheater. All seven administrators were told "revoked". The party bid 15 s later, and won.

**Cause.** `admin` reported a motion once control nodes had it. A worker signs sightings by its own ledger, and goes on without its control node. Three sightings put a sheet into a book.

**Mend.** Rule M5. A worker reports how many motions its ledger has, and each control node tells its peers the least of its workers' numbers. `admin revoke` succeeds only once five operators' numbers cover the
motion. The other two cannot sight a sheet. No timer has a say: a worker that was given up for lost still counts, since it may be serving its former shards.

**Siblings.** `admin schedule` waits in the same way, since a lagging worker takes bids past a close that was brought forward. By reading, no other motion needs it. A limit and a retirement bear only on rounds that a lagging worker
has not opened. Without an admission or a listing, a worker refuses for a reason that is not final. All circuits give the same results.

**Tests.** Both failed with the mend taken out.
- `a_change_that_stops_bids_is_not_reported_while_three_workers_lack_it` in `cli`, on real processes.
- `a_motion_is_not_in_force_while_three_displaced_workers_lack_it` in `lab`. It fails if only the workers that have shards are counted.

With the first mend, in the tester's case all seven administrators now exit with 1 while the workers are cut. After healing they succeed, the same workers are cut again, and the revoked party's bid does not count.

**Cost.** The format changes. The two commands take a heartbeat longer, and report no success while three operators each have a worker that is down and not drained.

## Drained and replaced nodes
The first mend excused a drained worker, and let a successor speak for the node that it had replaced. A developer showed in the simulator that a motion was then in force while three such workers could sight a sheet.

Such a process can sight only for the rounds that its ledger has as open. So it now counts until those are agreed. The vault notes that round for each worker that a shard leaves, and the ledger for each operator that
replaces a folder. To ignore the sightings of an ended incarnation would not do. Those who lag do not know that it has ended, and later nobody can tell its sightings from those under a saved sheet.

**Tests.** `a_drain_does_not_excuse_a_worker_that_is_cut_off` and `nor_does_a_successor_speak_for_the_node_that_it_has_replaced` in `control`. Both fail without the mend. Their workers are stand-ins, and the case was not run on real processes.

**Cost.** The ledger and the vault have one more part. For up to two rounds, an operator that has drained and stopped a worker, or replaced a folder, is not among the five. With three such operators the two commands wait, though the log has the change.

## Two cheaters and one worker that lags
**How it showed.** Those three make three sightings, so a revoked party's later bid still counted in the rounds that were open. That broke P49. The developer of the first mend found it, and left a test that was expected to fail.

**Cause.** Nothing fixed the party's sheets before the close. At the close it is too late. A saved sheet may then be in just one of the five books, with three sightings of which two are cheaters'. A sheet that was made after
the revocation can look just the same. Whatever an honest operator's seal could say of it, a cheater's can say too. And the party can sign later whatever it could have signed earlier, so no rule on its sheets helps.

**Mend.** Rules R6 and R7. An operator that sees the revocation gives the party no more receipts from its book, and puts the ids of the party's sheets in that book into the log. Once a shard has five such *party seals*, any other
sheet of the party is *struck* from the agreed set. `admin revoke` succeeds only when every shard of the open rounds has five, or is fixed. Books, seals and acks are as they were, and no close waits for a party seal.
The record keeps the struck sheets whole, so the audit can see whose they are and hold them against the log. The digest of the agreed set names them.

These lost:
- **Five sightings, or a roll call before each.** Two cheaters and one operator that is away could keep every timely sheet out of the books.
- **Wait for all seven operators.** That stops no bid. It only holds back the report, for two rounds whenever one operator is down or cheats.
- **Ack no book that has such a sheet.** The laggard's own book has it, so two silent cheaters would stop the round.

**Tests.** `two_cheaters_and_one_lagging_worker_cannot_put_in_a_revoked_partys_sheet` now passes, unchanged. The `revocation` tests in `intake` cover lost disks, late receipts and the ledger's rules. Four planted bugs are
caught: `nothing-struck`, `receipt-after-the-party-seal`, `party-seal-before-recovery` and `four-party-seals`. `a_revoked_partys_later_sheet_is_struck_from_a_sealed_book` in `lab` runs the attack on whole nodes in the simulator, with the
audit and with a worker that adopts the record. The model of receipts has a new search, `nor_is_it_struck_when_its_party_is_revoked`, of 2.4 million states with one fault. Once, it was also run with two faults and prompt sightings: 6.9 million states.
It finds a lost sheet if receipts go on after the revocation. That search has no close in it.
In the tester's script, on real processes, the revocation is reported with two workers cut off and not with three, and the later bid does not win. The attack with cheaters was not run on real processes, and the simulator's random schedules revoke nobody.

**Cost.** The format changes: a kind of entry, a part of the ledger, the record, and the audit's `certificate.json`. A revocation adds five entries for each open shard, which show everybody how many sheets the party had sent.
A sheet of that party that is not yet saved gets its verdict only after the close. `admin revoke` also waits for workers that are recovering. If three operators' lists are too long for the log, it waits for that shard's close.

**What remains.** Until the fifth list is in the log, cheaters and a laggard can still put a sheet in. Together they can put that off for as long as the laggard is away, and `admin revoke` then reports no success.

**The sibling.** `admin schedule` needs no such lists, and they would not help: bids are in order until the new close, and there the seals are the lists. With two cheaters and a worker that lags, a sheet can count that is made after
the new close, before the old one and before the log fixes the shard. That is the limit of an early close by hand, and [the same argument](../../docs/protocol/arguments.md#a-late-bid-does-not-count) shows that no rule can lift it
and count every timely sheet. The threat model now says so.
