# A worker with a fast clock said that it took bids (finding 241)

**How it showed.** An independent tester of the core set one operator's clock an hour ahead, and stopped two others. `status` and `/ready` said that five served, and yet a bid stayed pending until the close, where it counted.

**Cause.** A worker gives no receipt once its own clock is past the close, since cheaters could hold the others' back. Nothing reported that.

**Mend.** A worker that holds back for that reason, while three others' clocks are over 5 s behind its own, no longer says that it serves the shard, and is not ready.

Its heartbeats are as they were. It still grants versions, so a bid is signed and counts. To call it unable would stop every round until its clock was set, which P23 forbids.

**Test.** `a_worker_whose_clock_keeps_it_from_taking_bids_says_so`, in the lab's `outages`, fails without the mend. The tester's script now mostly stops in its setup, which waits for all seven to say that they serve.

**Cost.** None that we know of.
