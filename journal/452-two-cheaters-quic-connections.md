# Two cheaters' QUIC connections have no part of a worker's memory (finding 152, open)

**How it shows.** By [count](204-room-that-came-with-each-link.md#operators-quic-connections) alone. Nobody has built a peer that reaches these bytes.

**What is mended.** Each operator had room for two shards' links however small the worker, so two cheaters could hold 496 MiB of a worker of 512. Now each has an eighth of the memory and no more.
The test is `an_operator_gets_no_connections_that_could_hold_more_than_its_memory` in `host`. The cost is that a worker of under 1 GiB keeps its links with other operators on TCP.

**What is open.** Two cheaters can still hold a quarter of the memory, and the other parts are not smaller for it. So a worker whose quotas are all used up at the same time can pass `memory_mib`.

**What is left to try.** Taking that quarter from the capacity leaves Tidewater too few sheets. Taking it from the batches or the spools slows every large round. Better would be room for only as many
connections as the worker has shards, and a charge for them in each shard's demand.

**Test.** `the_parts_leave_room_for_the_quic_connections_of_two_cheaters` in `worker` is expected to fail.
