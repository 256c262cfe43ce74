# Finished rules kept the QUIC connections that the live one needed (finding 253)

**How it showed.** An independent tester deployed, retired and finished four versions of a rule. The fifth then sent 40 of 362 MB by UDP. At 1% loss and with two operators dead, its results took 5.6 s instead of 1.7 s.

**Cause.** A worker has QUIC for one shard for each 2 GiB, first come, first served. A shard kept its links to its counterparts for good.

**Mend.** A shard of an ended rule that has no live window drops its links for the computation. It dials the others again as a kind, `Archive`, that never moves to QUIC. Records still pass on those. If a window is live again, as after the loss of a disk, so are the usual links.

**Test.** `a_finished_rule_keeps_no_links_that_take_quic_and_its_records_reach_a_new_disk` in `worker`, which failed before.

The tester's case was run once, with a development build on an overloaded machine. The busiest operator sent 389 of 430 MB by UDP, and results took 2.6 and 2.2 s. Those times say little: 31% of the relay's packets were late, some connections stalled in the second round, and 197 of 165,242 bids were not saved.

**Cost.** One more ALPN name. A finished shard still keeps its memory and a TCP link to and from each peer, and announces an incarnation at each restart. Nothing bounds the number of such shards. Some of their records reach a new disk by TCP.
