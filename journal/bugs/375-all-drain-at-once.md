# If all operators drained at once on a slow network, the rule stopped for good

**How it showed.** Every operator drained the worker that had the shard, while a message between control nodes took a second. All seven moved it. No new worker ever got a record, and a rule with state computed no further round.

**Cause.** Only a notice of one second keeps operators from moving one shard together. An old worker handed over its journals of intake, but no records, and served none. The new workers looked for them only at each other.

**Mend.** A worker offers the records of a shard that it has let go to its operator's new owner, on a link of its own, until that one serves the shard. The new owner asks its siblings besides its counterparts, a piece
at a time, and checks a record as it would any peer's. So the notice now saves only time. A drained worker must run until the new one serves.

**Test.** `all_may_drain_at_once_while_messages_take_a_second` in `lab`'s `moves_at_once`.

**Cost.** A new greeting and two new messages between the workers of one operator. A record of one of the latest windows may be fetched from a sibling and from a counterpart at once.

**An independent attack** moved a rule with state twice at all seven operators, after seven rounds and at several moments around a close, and killed the old workers or all workers during the first move.
Every result came. So it did with records of 3 MB, also when two of them were damaged on six of the old disks. An old disk that hangs did stop the new owner: that is [finding 115](415-an-old-disk-that-hangs.md).
