# Attacking the handover

After [the last hostile reading](80-reading-the-code-as-an-enemy.md) three things changed that a promise rests on: an heir may
[skip the grace period](57-a-pause-that-cost-two-disks.md), gateways hold frames back to share packets, and idle bidders probe
seldom. An independent check read them as an enemy. The simulator had said little about the first: seeds 0 to 299 move a shard in
three runs, and hand a disk over in one.

## What broke

Each has a staged test in `crates/lab/tests/coming_back.rs` that failed before the mend.

**An empty disk passed for whole.** A shard's first life needs no announcement, so only the worker's own report tells its control
node that it has begun. Cut that link before the report, and the worker gives receipts all the same. The shard then moved as one that
nobody had served, and the heir took its empty disk for a restarted one: it refused the old journals, and was entitled to grace.
With two cheaters among its four peers it could have sealed a book without a saved bid, though no disk was lost. The test shows the
wrong start; we did not stage the loss. The hole was older than the changes. Now a shard that moves counts as served, unless the
control node is sure that it never gave it to any process.

**A worker that was cut off forgot that it had served.** It reconnects, sees its heir's life in the ledger, and drops the shard as
displaced. Only then is it told to let go, and by then it had nothing to show. With no grace period and two operators down, the
shard stuck for good. A paused worker had passed only because its frames came in the other order. The process now remembers the life.

**An heir said too soon that it needed nothing.** It said so on getting the journals, and the old worker stopped offering them. If the
heir restarted before it had recovered, it was rebuilding again, and nobody offered. Now it says so once its own disk is marked whole.

For the first we also considered having the first life wait until the control node has synced its report. That is exact, but puts a
new exchange into every start. The price of our mend is that a first worker which is lost before it writes its mark leaves a shard that
must be rebuilt from five peers, as any lost worker's is.

## What held

- **The argument for skipping grace.** The log takes only the next life, so nobody can have lived between n and n + 1. A restart or a
  rollback of the old worker ends the process that knows n. A second move changes the gap, and a disk that has missed a life is
  not offered. A commit in flight has given no receipt, and the heir's reports and seal wait for its own flush. A hold of life n
  is either under a seal that the heir must fetch before it goes on, or void.
- **Frames held back.** A bidder can make only its own link wait, for 115 ms at most, and asking again does not put the write off. Links
  between siblings are shared, but nobody chooses their spacing, and what waits counts against the same limit as before.
- **Rare probes.** We found no wait without end. Workers drop their links to a peer as soon as the log shows its new life. Anything that a
  bidder sends finds a dead link, and one operator's answer hurries the rest.

## What we left

- A bidder that is only waiting for a result can learn it over a minute late, if every operator has forgotten its watch without closing
  the link, as in a power cut. That is by the constants; we did not measure it.
- An heir gets the sheets of the books that its sibling held, but not their order, and fetches that from a peer. If all three honest
  holders of a seal moved at once, before anyone else had the list, only the cheaters and the old disks would have it, and the window would wait.
