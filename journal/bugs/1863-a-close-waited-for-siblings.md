# 1863: Before more shards, faults that left every shard a quorum stopped the close

**Found by** an independent check of clients' requests against the promises. It came with the mend of [1632](1632-an-outage-of-a-new-shard.md).

**How it showed.** In the last round before a rule went from one shard to three, three operators' workers could not reach their siblings. No result came while that lasted, and `status` said that all was ready.
When three operators each lost another shard's worker, the result was 19 s late.

**Cause.** The close needed five operators that each had *both* shards and the link between them. A bidder needs only five in each shard, and that is also what `status` counts.

**Mend.** The quorum is counted in each shard by itself. A new shard's workers exchange heartbeats, and tell the watchers when they last knew of five that were able. A watcher believes three of them, of whom one is honest (rule J6).
Each word goes directly to all seven watchers, and also through the sender's sibling. So the close waits for a new shard that has no quorum, and `status` already calls that stopped.

| option | verdict |
| --- | --- |
| Wait for a silent sibling only for a while | A longer outage of the new shard would lose postings again |
| Take silence for good news | A dead worker is silent |
| Each new worker speaks of itself, and the watcher counts five | The model finds a stop: two operators are down, and one more cannot reach its sibling |
| Only through siblings, or only directly | The model finds a stop for each |

**Cost.** In that one round, each worker of a new shard keeps six more TCP links, and sends ten words of a few bytes a second on each. It sends heartbeats from then until its own first round is agreed.
The close still waits if both ways are cut, and `status` does not show that. The next round could then not shuffle its bids either.

**Tests.** `new_shards` in `worker/tests/rounds`, and the model `verify/models/tests/new_shard.rs`.
`a_close_that_waits_for_a_cut_off_shard_shows_in_the_status` is expected to fail: with both ways cut, the round is still open a minute after its close, and no status names a shard without a quorum.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). No close depends on a shard of the next round any more. The test is `a_close_waits_for_no_cut_off_shard_of_the_next_round` (worker).
