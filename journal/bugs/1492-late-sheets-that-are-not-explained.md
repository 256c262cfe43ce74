# Late sheets that are not explained (findings 1492 to 1495 and 1497, open)

**Found by** earlier checks of the promises.

| finding | what was seen | where |
| --- | --- | --- |
| 1492 | A run of `only-mirrors-left` moved no close, and 9,450 sheets were late | [1110](../1110-the-promises-with-spares-shards-and-devices.md) |
| 1493 | `upkeep-tidewater` had 12,579 late sheets and three moved closes | [1210](../1210-the-last-check-of-the-promises.md) |
| 1494 | One of three runs with 1,001 processes left 2,377 bids unsaved | [1230](../1230-a-thousand-nodes.md) |
| 1495 | With loss or last-second kills on a crowded machine, up to 87% of sheets were late | [performance](../../docs/performance.md) |
| 1497 | Seed 2,036,349 ran out of time while it published, with a bare quorum on breaking links | [155](../155-generations-of-folders.md) |

**Cause.** Unknown. The first four may be the clients' repeats to starved workers, but none has been run again since that mend. They need a quiet machine.

**Test.** None shows them. Seed 2,036,349 passed when it was run again, in 88 s of virtual time. That shows no mend, since any change of timing gives a seed another schedule.

No test can be expected to fail for these: they came now and then, and no trigger is known that a test could pull.
