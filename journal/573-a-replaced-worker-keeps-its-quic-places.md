# A replaced worker that runs on keeps its successor off QUIC (finding 273)

**This bug is open.** It was found too late for a mend, and none was tried.

**How it showed.** An independent tester replaced a machine that had lost its address but could still call out. Its rule had four shards, which is all the QUIC that 8 GiB gives. The successor's links stayed on TCP in 2 runs of 2. Most moved within 20 s once the old machine was switched off. With one bidder, results took 0.6 s either way; [253](553-finished-rules-kept-their-quic-connections.md) measured what TCP costs under load.

**Cause.** QUIC's places are counted by the peer's key. A link's greeting names no incarnation, so nothing ends the links of an earlier one.

**Test.** `a_replaced_worker_that_runs_on_loses_its_links` in `worker` is expected to fail. It shows that the old link lasts after the successor serves. The simulator has no QUIC, so it does not show the transport.
