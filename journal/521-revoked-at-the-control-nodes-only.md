# A revoked party bid on through workers that were cut off, and won (finding 221)

**How it showed.** An independent tester cut three workers from their own control nodes, with real processes and no cheater. All seven administrators were told "revoked". The party bid 15 s later, and won.

**Cause.** `admin` reported a motion once control nodes had it. A worker signs sightings by its own ledger, and goes on without its control node. Three sightings put a sheet into a book.

**Mend.** Rule M5. A worker reports how many motions its ledger has, and each control node tells its peers the least of its workers' numbers. `admin revoke` succeeds only once five operators' numbers cover the
motion. The other two cannot sight a sheet. No timer has a say: a worker that was given up for lost still counts, since it may be serving its former shards. Only `drain` excuses one.

**Siblings.** `admin schedule` waits in the same way, since a lagging worker takes bids past a close that was brought forward. By reading, no other motion needs it. A limit and a retirement bear only on rounds that a lagging worker
has not opened. Without an admission or a listing, a worker refuses for a reason that is not final. All circuits give the same results.

**Tests.** Both failed with the mend taken out.
- `a_change_that_stops_bids_is_not_reported_while_three_workers_lack_it` in `cli`, on real processes.
- `a_motion_is_not_in_force_while_three_displaced_workers_lack_it` in `lab`. It fails if only the workers that have shards are counted.

In the tester's case all seven administrators now exit with 1 while the workers are cut. After healing they succeed, the same workers are cut again, and the revoked party's bid does not count.

**Cost.** The format changes. The two commands take a heartbeat longer, and report no success while three operators each have a worker that is down and not drained.

**What remains.** Two cheaters and one honest worker that lags still make three sightings, as the threat model says. A worker that was drained or replaced, and runs on cut off, can be such a one. A roll call before every
sighting, with the number of motions in its answers, would close that. It would add a round trip to every receipt, and was not tried.
