# Links that waited for a carry took a worker's memory

**How it showed.** One cheating operator opened 4,000 links that asked for a shard's persistent state, and sent 16,000 empty frames behind each greeting. A worker grew from 26 MiB to between 591 and 878.

**Cause.** An operator has four transfers, and its further links wait up to 10 s for one. Each kept all that had come in the same read as its greeting, cut into frames.

**Mend.** An honest reader says nothing until it is answered. So a link that waits is ended as soon as anything follows its greeting.

**Test.** `a_link_that_waits_for_a_carry_is_ended_if_anything_follows_its_greeting` in `worker`'s `rounds`.

**Cost.** None. Links that wait in silence still take about 14 KiB each, and an operator may have 4,096.
