# Three tests had each failed once

**Found by** earlier runs of CI and of the soak.

## The model of receipts
**Cause.** The model runs each step of a process once, and takes processes with equal summaries for equal. The summary left out whether a process had already heard its peers' seals. Hearing them first takes a late sighting to the disk, and hearing them again does not. So whichever thread came first chose that step's outcome, and the check of one second history failed now and then. 47d92d7c excused the difference and said that the search reaches both states, which nothing ensured. Two runs of one search had 2,503,468 and 2,488,235 states.

**Mend.** The summary has that fact, the excuse is gone, and every history that reaches a step is checked. The four searches have 4,340,432, 3,233,262, 9,714,836 and 2,409,992 states, whether each has a process of its own or not. The third had only 5,239,149. Every property holds. The tests take 9.5 minutes of processor time, where they took 6.5.

Keeping the fact for processes that have no sheet too gave the third search 16.6 million states, and found nothing more.

## `floods_on_every_port_stop_no_bid_and_no_result`
**Not explained.** Its failure's output was not kept. It passed nine times of nine on a busy machine: six times with its whole cluster on one core, and three times with three clusters on one core. The test is unchanged.

One lead is from reading only. `up` reports once five operators are ready, and the test then pauses two. If another has yet to rebuild a shard at that moment, it finds too few peers.

## `soak.py`
**Not mended.** [Journal 90](../90-bad-input-and-200-rounds.md) found the cause: nothing leaks, but each thread's allocator keeps the most that it has needed, so resident memory creeps. The soak is not in CI. It was not run again, and its limit is unchanged.

**A fourth.** `verify/scenarios/failed_sync.sh` once found that not all seven workers served within 90 s of their restart, on a machine with a load of 300. Twenty more runs passed. It now prints the status and the workers' logs there.

**A fifth.** In the browser test of `freight_confirmed`, a click on *Results* at the close once left that tab hidden. The cause was a shift of the layout: the banner of an offer came above the tabs, between the press and the release. A phone's header did the same when it got the company's name.
The tabs are now the first thing on the page, and their badge takes no room. A header of fixed height would have cut its text off on a phone.
`a click on a tab counts although an offer comes between its press and its release` failed with "the click is lost" before. The test of the examples clicks at the close again.
