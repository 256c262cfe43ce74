# Three flushes for each block

**The problem.** On a busy disk the log's healthy median was 60 ms, for four hops on loopback. Reading the engine's voter and
our disk adapter gave eleven flushes in a row:

- Simplex keeps a file for each view. Making one durable takes three flushes (file and two folders), first at the leader and then
  at each voter: six.
- It syncs before it sends anything: the leader's vote, the vote to notarize, the notarization, the vote to finalize, the
  finalization. Five. Our first count said four, having missed the notarization.

| step | flushes in a row | measured, healthy p50, on a busy shared machine |
| --- | --- | --- |
| the engine's files as real files | 11 | 72 ms; and 225 ms side by side with the next row |
| its files in memory over one journal (`engine/store.rs`) | 5 | 31 ms a minute before; and 194 ms |
| flush only once it has voted (`engine/gate.rs`) | 3 | 11 and 21 ms, at other times |

The load moved too much for these to be more than a direction. The counts are what we trust.

The last step takes a duty away from the engine, so it needs an argument. A forgotten certificate can be fetched again; a forgotten
vote can be contradicted. But our vote also leaves inside certificates, and inside the news that a block is final. Holding back
only the votes would let a block be delivered on a signature that a crash then unsays. So all three queue behind the flush. This
leans on the order of steps inside the pinned release's voter, and must be read again at any upgrade. With the send moved before
the flush, `no_vote_is_heard_before_it_is_on_the_disk` fails.

## Why not marshal
Commonware's `marshal` stores and backfills blocks, and the first trial of the engine used it. We read it and wrote our own
(`chain`, `archive`, `shelf`), **without measuring one against the other**:

- It hands a block over after its archive has synced, and we need not wait for that.
- It hears of a block through a running engine or by being told. Ours is silent when idle, so we needed pulses and catching up anyway.
- A restarted node must follow without voting. With our own catching up it runs no engine at all until its fence, and so cannot
  sign by mistake.

The price is some 400 lines that Commonware's tests do not cover. One thing that marshal would have done for us: the engine
orders digests, so a block must be on disk before we vote to finalize it. Without that sync, the test that cuts all power at each
millisecond of a view fails.

**Not done:** the log is never pruned, and a restart checks every signature in it again. It grows by a few kilobytes for each
shard of each window, plus the listings.
