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

In the tester's case all seven administrators now exit with 1 while the workers are cut. After healing they succeed, the same workers are cut again, and the revoked party's bid does not count.

**Cost.** The format changes. The two commands take a heartbeat longer, and report no success while three operators each have a worker that is down and not drained.

## Drained and replaced nodes
The first mend excused a drained worker, and let a successor speak for the node that it had replaced. A developer showed in the simulator that a motion was then in force while three such workers could sight a sheet.

Such a process can sight only for the rounds that its ledger has as open. So it now counts until those are agreed. The vault notes that round for each worker that a shard leaves, and the ledger for each operator that
replaces a folder. To ignore the sightings of an ended incarnation would not do. Those who lag do not know that it has ended, and later nobody can tell its sightings from those under a saved sheet.

**Tests.** `a_drain_does_not_excuse_a_worker_that_is_cut_off` and `nor_does_a_successor_speak_for_the_node_that_it_has_replaced` in `control`. Both fail without the mend. Their workers are stand-ins, and the case was not run on real processes.

**Cost.** The ledger and the vault have one more part. For up to two rounds, an operator that has drained and stopped a worker, or replaced a folder, is not among the five. With three such operators the two commands wait, though the log has the change.

## What is still open
Two cheaters and one honest worker that lags make three sightings. A revoked party's later bid then counts, in the rounds that were open at the revocation. That breaks P49. A second copy of a folder that runs on counts as an old disk, and can stand in for a cheater.
`two_cheaters_and_one_lagging_worker_cannot_put_in_a_revoked_partys_sheet` in `intake` shows the bug, and is expected to fail. These mends were thought through, and none was built:

- **Five sightings, or a roll call before each.** Two cheaters and one operator that is away could then keep every timely sheet out of the books. A roll call also adds a round trip to each receipt.
- **Wait for all seven operators.** That stops no bid. It only holds back the report, for two rounds whenever one operator is down or cheats.
- **Seal the party.** Each operator that sees the revocation puts the ids of that party's sheets in its book into the log. Once five have, only those sheets of the party count. Five such lists have every saved sheet, as five seals do.
  This looks sound. It needs a new kind of entry, whose size grows with the bids, and changes to the agreed set, the verdicts and the audit.
