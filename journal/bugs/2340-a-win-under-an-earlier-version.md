# After the migration, a folder that has moved on misses a win under the earlier version (partly open)

**Found by** an independent test of the migration.

**How it shows.** In format 12 a carrier saves a bid under `lane`, and accepts the successor `lane-2`. The cluster is migrated, and the bid wins. The shipper has the award, and the carrier's list never does.

**Cause.** An agent of format 12 attended both versions. They are separate markets now, and a folder attends only the one that it has accepted.

**Mend.** A plan is refused while a version that has a successor is retired and has rounds left, which is how a succession was meant to end.

The same test found that such a folder forgot which references had been awarded, so that one could go to a second carrier, and could not prove its old awards. It now keeps the earlier
version's awarded references in force, and proves an old award through a client of that market.

**Open.** A folder that 8ac24a05 used last has no list of references, so it is not protected. A version that has a successor and is not retired is carried over as a running market, since the operators cannot see who has accepted. The same holds for a round that ended while the agent was off.
The agent would have to read the earlier market until the last round in which it has a sheet, and list those awards in the later one. This has no test in the repository yet.
