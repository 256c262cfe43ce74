# The room of an agreed round was given away before it was published (finding 226)

**How it showed.** The developer who mended [203](503-a-lowered-capacity.md) saw it by reading, and another showed it in the simulator. One deployment's quotas filled most of a disk, and were lowered. Its two full rounds closed, and
nobody computed them yet. An operator then approved a second deployment into their room.

**Cause.** A deployment's demand was that of its open and future rounds. A round takes the most after it is agreed.

**Mend.** The demand also covers the agreed rounds that this operator has not published, as far back as the backlog goes. When a capacity changes, the ledger keeps the former one for those rounds too.

**What it does not cover.** A worker that lags behind its operator's publication, or keeps what it has sent for laggards, holds some of that room for a while longer.

**Cost.** The room is free a little later.

**Test.** `a_round_takes_its_room_until_it_is_published` in `control`, which failed before.
