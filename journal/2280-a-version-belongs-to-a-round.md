# A rule's version belongs to a round

**Problem.** Each version of a rule was a deployment, linked to the next. So a party, a number, a revocation, a quota and a load each had one copy for every version, and code kept the copies in step:
lines, chosen numbers, rule D9's transfers, and an agent that joined every version. Bugs 1361, 1731, 1862, 1895, 1897, 1952 and 1971 were all copies that disagreed.

| option | for | against |
| --- | --- | --- |
| Mend each disagreement | Versions run side by side | The mend of 1731 made 1895 and 1897, and their mend was undone |
| A market above its deployments, which owns parties and loads | Side by side too | A load is still live in two logs of rounds, so D9 stays |
| **One deployment, with a version for each round** | No copies. State can go on | No side by side. Everything that reads a program must name a round |

**Decisions.**

- An offer is a step of its own. Otherwise parties have two rounds in which to read and accept a rule, and a market of short rounds would empty.
- The old roles keep their places, since a party is a number and a role's index. Mapping roles by name would change every stored party.
- Public state goes on by variable, and secret state only under the same program.
- Postings do not cross, so the first round has no posted auctions. The other way was to let a poster sign for the coming version, which needs two programs for one sheet.
- A client's handle looks at one version, and does not switch by itself to sign. A bid that was made for one form could be valid, with another meaning, under the next.
- Stored lines become separate markets. Both versions have a round 0, bids, state and proofs that name their deployment, so they cannot be joined without loss.

**Cost.** A calendar has about 35 bytes more for each version, and 33 for an offer. The ledger keeps every version's program. An admission has up to 6 bytes more, and a quota 1. No gates are added.

**What failed.** A proof of an old round was first checked under the folder's own version, and so its download never ended.
Secret state at first went on wherever its type agreed. An independent test then had a new version declassify a budget to all, which its buyer had never accepted (finding 2402).
Comparing the lists of releases would not do, since a release that reads alike can be steered. Comparing all that each release depends on would let more state go on, and is not built.
