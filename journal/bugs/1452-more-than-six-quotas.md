# A party and two cheaters can make a worker hold more than six quotas (finding 1452, open)

**How it showed.** The [threat model](../../docs/threat-model.md) admits it.

**Cause.** An operator that recovers cannot tell a saved sheet from one that only cheaters vouch for, so it keeps both. Each honest restart in a window can add to that. The scratch files of indexes are not priced either.

It was not reproduced, no mend was tried, and it has no test.
