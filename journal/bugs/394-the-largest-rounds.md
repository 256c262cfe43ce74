# The other ways past `memory_mib`, and the largest rounds (the rest of finding 94)

| exception | outcome |
| --- | --- |
| several deployments that are full at once | [mended](446-several-deployments.md) |
| a shard that moves | [mended](447-a-shard-that-moves.md) |
| the state of keys that are no longer listed | [mended](448-keys-that-are-no-longer-listed.md) |
| lingering connections at a bidder | [mended](449-a-bidders-lingering-connections.md) |
| the batch of 75 MiB | [mended](450-the-smallest-batch.md) |
| a full disk | [mended](451-a-full-disk.md) |
| cheaters' QUIC connections | [mended](452-two-cheaters-quic-connections.md) |

## The runs
These are cases of `verify/history/memory.py`, with release builds on a busy machine. Every party uses up its quota in two rounds. The peaks are those of the worst worker.

| case | quotas of one round | memory | disk | time |
| --- | --- | --- | --- | --- |
| `two-rules`: `market` twice, 100 auctions each | 11,184,640 bids | 629 of 1,024 MiB | 5,368 MiB | 386 s |
| `backlog`: `market`, 100 auctions, both rounds closed at once | 5,592,320 bids | 398 of 512 MiB | 4,083 MiB | 171 s |
| `moved`: `market`, 20 auctions; one operator drains its worker while both rounds are full | 5,592,320 bids | 297 of 512 MiB | 1,551 MiB | 387 s |
| `netting`, with all 2,000 auctions full, and the default `disk_mib` | 1,999,680 bids | 326 of 512 MiB | 8,393 MiB | 1,035 s |

No worker was killed, and all seven stored both rounds. This is the first time that [the largest round of `netting`](../199-what-a-round-can-take.md#the-largest-rounds) has been run to its end.
The first two runs were made while the default disk was 2 TiB, and its price a seventh higher.
The cases of `market` make a worker hold 7/3 quotas of every party. The later case `aimed` makes one hold three, and has been run only with small quotas. No run has tried the four or six that [the threat model](../../docs/threat-model.md#bidders-can-fill-a-workers-disk) allows for.
