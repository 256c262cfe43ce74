# A short stall kept brokers' sheets back until the close (part of finding 1445)

**Found by** looking for the cause of [Region's unsaved bids](../1260-what-the-mends-cost-and-what-is-untried.md#cost) on a busy host.

**How it showed.** In the simulator, three brokers and 397 small parties bid while two operators lied. All nodes stood still for a second, 3.5 s before the close. The largest broker had 31 of its 500 sheets refused, though the workers had the time for them.

**Cause.** `Busy` allowed each party an equal part of what the worker takes in half a second, counting every party that had a sheet waiting. After a stall those are a crowd with one sheet each, so the allowance fell to its least, 8.
The crowd never used its parts. Brokers held their sheets long after the queue had gone, since an allowance only doubles each second. 8ac24a05 has the same formula.

**Mend.** Only parties that have had eight sheets waiting within the last second share the allowance. The turns are as before, so a small party still goes first.

**What we had wrong.** We suspected the repeats and appeals that bidders [put off](../1270-no-repeats-into-a-queue.md). But a stall loses no frame, so no sheet needs a repeat, and no appeal is put off in the last 5 s. The test passes with those unchanged.

**What is not shown** is that this caused the two bad runs of Region, whose logs are gone. A stall in the last moments loses bids whatever the allowance is.

**Test.** `stalls::nor_does_one_of_a_second`, among the lab's outages. Its workers are 38 times slower than real ones. Without the mend, 6 sheets were refused at 32 times, and none at 26.
