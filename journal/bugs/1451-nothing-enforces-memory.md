# Nothing held `memory_mib` against the machine (finding 1451, open in part)

**How it showed.** The limits admitted it. A worker got a folder with `memory_mib` at 1 PiB. Quotas are admitted for that figure, so on a smaller machine one window kills the worker at each attempt.

**Cause.** [The stated disk](461-a-disk-smaller-than-stated.md) was measured, and the stated memory was not.

**Mend.** `bulkhead folder` makes no folder for a worker whose machine or container has less (`cli::memory_room`). Workers on one machine have equal parts. A trial does without, as for its disk.
A worker that has a folder already only warns, since a refusal would keep its saved bids away.

**Cost.** A machine of nominally 8 GiB has a little less than the default, so its operator must state that.

**Test.** `verify/scenarios/1451-no-worker-on-a-smaller-machine.sh`, which fails without the mend.

**Still open.** A worker keeps no budget for the admitted parties or their connections. `admitted_parties_are_held_against_the_memory` (protocol) is expected to fail. None shows the connections.
