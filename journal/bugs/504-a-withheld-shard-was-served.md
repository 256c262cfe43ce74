# A withheld shard was served after a worker's disk was replaced (finding 204)

**How it showed.** An independent tester of the mends for room had an operator with 500 MiB sit out a capacity for 4 TiB, under the partial mend of [finding 164](464-outvoted-on-room.md). The operator restarted its control node
and replaced its worker's folder. The worker then served the shard, and exited with `No space left` when members uploaded 3% of their quotas.

**Cause.** Only the control node's memory said that the shard had never been served. After a restart, it supposed that a replaced worker had served all its shards, and such a shard was never withheld.

**What became of it.** That mend was undone for [finding 205](505-one-reboot-beside-two-outvoted-operators.md), so no shard is withheld and no document says so. The worker is not safe for that:
an outvoted operator's disk can fill with or without a replacement. That is finding 164, which is open.

**Tests.** Those of finding 164, which are expected to fail.
