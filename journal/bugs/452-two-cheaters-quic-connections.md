# Two cheaters' QUIC connections had no part of a worker's memory (finding 152)

**How it showed.** By a developer's [count](../204-room-that-came-with-each-link.md#operators-quic-connections) alone, as one of the exceptions of finding 94. Nobody has built a peer that reaches these bytes.

**Cause.** Each operator had room for two shards' links however small the worker, so two cheaters could hold 496 MiB of a worker of 512. A first mend gave each an eighth of the memory and no more.
But the other parts were not smaller for it, so a worker whose quotas were all used up could pass `memory_mib` by a quarter.

**Mend.** An operator has up to a sixteenth, in whole shards' links. Twice that is taken from the parts that cost only time when they are full: spools, bidders' links, unchecked sheets, tables, triples and touched pages
(`worker::memory::less_quic`). The capacity and the room for batches are as they were.

| option | |
| --- | --- |
| Take it from the capacity | Tidewater would have too few sheets |
| Take it from the batches | One auction may need all of that part |
| Keep an eighth for each operator | The parts that pay would lose over half |
| Room for only as many connections as the worker has shards | It would cost less, but every budget would have to shrink while it is in use |

**Tests.** `the_parts_leave_room_for_the_quic_connections_of_two_cheaters` in `worker`, and `an_operator_gets_no_connections_that_could_hold_more_than_its_memory` in `host`. Both go by the count.

**Cost.** A worker has QUIC for one shard for each 2 GiB, where it had one for each GiB. One of under 2 GiB keeps its links with other operators on TCP. At 8 GiB the parts that pay are 27% smaller,
so a large round goes to the scratch file sooner and prepares less. We have not measured what that adds to its wait.
