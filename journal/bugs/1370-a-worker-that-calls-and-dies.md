# 1370: No spare took over from a worker that called and died

**Found by** an independent test of the core.

**How it showed.** Two operators were away, and a worker's disk was full. Its service restarted it 45 times in 75 s. The spare stood by, and rounds stopped.

**Cause.** The control node went by when it had last heard the worker, and each doomed process called it. A worker whose disk hangs went on reporting too.

**Mend.** After two starts in a row that neither held a shard nor lasted 5 s, a call no longer counts as a sign of life (`workers::presence`). A worker that has a spare falls silent while its disk hangs. Both only decide when a shard moves. Rules Z1 to Z4 make the move safe whichever worker is wrongly thought dead.

**Passed over.** To count no process before it has lasted would move the shards of a worker that was restarted once, just as it announces an incarnation that ends the mirror.

**Cost.** A hung disk is noticed after 10 s, so that move comes later than one from a dead worker.

**Tests.** `a_spare_takes_over_from_a_worker_that_calls_and_dies_for_ever` (control) and `a_spare_takes_over_from_a_worker_whose_disk_hangs` (lab). Each fails without its mend. A first test filled a simulated disk, and passed without the mend, since that worker dies before it calls. On real processes the shard now moved after ten restarts.

**A second form.** A process that reported a shard before it died counted as alive, and the test passed only by the phase of a heartbeat. Now it must also have lived for a second.
