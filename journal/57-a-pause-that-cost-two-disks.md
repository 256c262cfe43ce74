# A pause that cost two disks

A change to the timing of packets made the simulator's seed 183 stick for good. The fault was older than the change.

Four operators, one of them a silent cheater, and no grace period. An honest worker was paused for 7 s, and nothing was ever restarted.

1. Its control node gave the shard to a sibling, which began to rebuild. That takes all three peers, and the cheater never answered.
2. The paused worker woke. It now had fewer shards than its sibling, so the shard moved *back*, before the old disk had been handed over.
3. Neither disk had seen every life, so neither could be handed over. The operator was faulty for good, and with the cheater that made two.

No result was wrong. But a pause may cost only time, and our own moves had turned one into a lost disk. There were two holes.

**The second move.** A shard now moves for balance, or for a drain, only once it is served where it is. A *lost* worker's shards still
move at once, so two workers of one operator that are lost in turn, while the cheaters keep silent, can still cost it that shard.
([Mended later](156-workers-lost-in-turn.md).)

**The handover.** An heir that has the old journals stood where any restarted worker does: it needed a grace period, and with that turned
off it waited for ever. Grace is a risk only because a disk may be an old copy. But suppose that the process that offers the journals is
the one that was *serving* the shard in life n, and the heir's life is n + 1. Then:

- it was serving, so it had recovered all that the lives before n promised, and had synced that;
- it has not restarted since, so its disk has every sheet that it gave a receipt or a hold for in life n;
- there is no life in between, and the heir has promised nothing in a window that it is still rebuilding.

So the journals have all that the operator ever promised, and the heir goes on with them and four peers, whatever the policy. The heir
takes its sibling's word for the life, as it already did for the journals: they share a key. A copy of a machine's *memory* and disk,
brought back later, would defeat this, as it would any check made at start-up.

Each hole has a test of its own, since a seed stops covering a bug as soon as timing shifts again. Seeds 0 to 299 pass.
[An independent attack](82-attacking-the-handover.md) later left the argument standing, and found three holes around it.
