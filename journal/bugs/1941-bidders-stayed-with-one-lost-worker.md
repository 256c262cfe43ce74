# 1941: Bidders stayed with one lost worker while a quorum of gateways answered

**Found by** an independent check of clients' requests against the promises.

**How it showed.** Two operators' control nodes were down, and a third lost its worker's machine 4 s before the close. Its spare served after 2.5 s and the close moved, but no agent dialled the spare for 8 to 15 s. With a period of 10 s, 12 of 12 postings were refused.

**Cause.** A bidder looked for another gateway only if fewer than five operators answered its roll call, and gateways that give no receipts answered too. It also probed one operator every 2 s, so the dead link's turn could take 10 s.

**Mend.** An operator that has to be sent a sheet again is also asked for its calendar. If it is silent for a second, the bidder looks for another of its gateways, whoever else answers.

**Cost.** One small question beside a sheet that is sent again, once a second at most. No operator has two such questions open.

**Test.** `a_bidder_leaves_one_lost_worker_whose_receipt_it_needs_though_a_quorum_answers` (client). The bid takes 3.1 s with the worker paused, and 4.0 s with its machine lost. Without the mend, the first took 10.3 s.

**That was not enough.** The finder's script was run once on 7c3fc36e, on four cores. The close moved twice, and 3 of 6 timely postings were still refused. Now [the other operators send bidders to the spare](../3040-bidders-are-told-where-to-go.md), and `no_timely_posting_is_refused_in_a_short_round` stages the scene in the simulator.
That test also passes without the directions and with the spare's old wait, beside the new rules for a moved close. So it does not show which change ended the refusals, and the finder's script was not run again.

**The probes bring no more repeats in the simulator.** We suspected them of [ten times as many](../1260-what-the-mends-cost-and-what-is-untried.md#cost) beside starved workers.
In the lab's overload scene, 60 bidders each signed 60 sheets in 11 s, under one seed.

| workers slower by | sheets sent again, with the probes | without |
| --- | --- | --- |
| 160 | 325 | 333 |
| 400 | 2,588 | 2,483 |
| 1,000 | 5,815 | 7,267 |

Before this mend, four real runs side by side had [63 to 295 thousand](../1270-no-repeats-into-a-queue.md) repeats, so a busier host would explain the figure. The real benchmark, with its 10,000 bidders, was not run again.
