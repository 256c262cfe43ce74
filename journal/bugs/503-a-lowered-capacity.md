# A lowered capacity freed room that the open rounds still held (finding 203)

**How it showed.** An independent tester of the mends for room filled the workers' disks with one deployment's quotas, and lowered those quotas and then its `--disk`. The operators approved a second deployment's admission
into the same room, while the first one's two open rounds still had their full quotas. The same lowering also had a withheld shard served, whose workers then stopped with `No space left`.

**Cause.** A new capacity holds at once, and new quotas only after the open rounds. A round's demand was reckoned as its part of the new capacity, and so as all of that at most.

**Mend.** For an open round that no longer fits, the ledger keeps the last capacity that it did fit (`Deployment::former_capacity`), and the round's demand is reckoned by that too. To scale up from the new capacity would not do:
where its disk bounds the bids, its memory says nothing of what a bid takes.

No shard is withheld any more. That an outvoted operator's disk can fill is [finding 164](464-outvoted-on-room.md), which is open.

**What it did not cover.** As with lowered quotas, a round stopped counting when its inputs were agreed. That is [finding 226](526-the-room-of-an-agreed-round.md).

**Cost.** The room is free only after the open rounds. The ledger's format has a new field.

**Tests.** `a_lowered_capacity_frees_no_room_that_open_rounds_hold` in `control`, and `verify/scenarios/203-room-given-twice.sh`.
