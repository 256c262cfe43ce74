# A load ends in a listing

## The problem
[Loads](1121-a-load-has-a-life.md) were taken out because a cancellation lived in the agent's folder alone: [an older copy](1150-the-promises-on-the-final-code.md) posted the load again, and it was awarded.
The exhaustive search had restores, and missed it. It checked only what the present folder said. Once it remembered what any folder had said, it failed at once ("Bring loads back, and show that a restored folder undoes a cancellation").

Nothing on the shipper's machine can tell a disk snapshot from an agent that slept. So the end of a load has to be with the operators, and node code was frozen.

## Options
All but the last were weighed on paper.

| option | |
| --- | --- |
| The operators hold a count of cancellations | It needs node code, or a posting's version as the count. Two copies can reach one count by different cancellations. A folder that is behind does not learn which load ended |
| An unbroken chain: a load runs only if the listing has it where it was last due | Loads that are not yet due, or beyond the quota, need a link in every round, which takes the quota that they lack. Any lost sheet or short outage holds loads. And absence ends nothing: a second copy may be posting in that very round |
| One random marker for each batch of cancellations | It takes one row however many are cancelled. But every other folder must then hold all its loads |
| **A withdrawal under the load's reference, in a final listing** | The protocol already lists a withdrawal of something that was never posted. Loads that wait cost nothing, and another folder learns `cancelled` and not just `held` |

So the chain is one of listings read, and not of postings: a folder posts only if it has seen every listing since the load was made. The operators forget a listing after about four rounds, and a folder that meets such a gap holds its loads.
What is signed no longer bears on safety at all, which took a case out of `Life`.

The price: a cancellation is final only at the next close, even for a load that never ran. It takes one posting of the quota. And an agent that was off overnight needs one click.
A longer memory of listings in the ledger would make that rarer.

## Traps
- **A saved withdrawal is not final.** Another copy may post under a higher version before the close.
- **`expired` had the same bug.** A time is compared with a close, and copies differ in clocks and schedules. A withdrawal for each load would let yesterday's 50,000 expiries starve today's postings.
  So one withdrawn reference stands for an expiry time. It is a keyed hash, or operators could read in it when an open load's time runs out. A last round needs no mark.
- **Accepting a new version** is known to one folder only, so it is a cancellation now, and not an expiry.
- **A refounding empties a listing** that had the withdrawal. It holds all live loads, and those whose award is void.
- **Resuming too early.** A folder that is still reading forgotten rounds would hold the load again, so the request waits.

Two things stay the owner's word: to resume a held load, and to send a file to a folder that lacks its loads. The agent refuses the second only while it or the operators remember the reference.

## Checks
The search has two folders, either of which may be copied over the other, and clocks that say anything. It has 3,311,832 states over five rounds. One run over six had 17,480,180, and no flaw either. It finds each of eight slips, the old design among them.

On real processes, tests cover the restore that found the bug, two devices, full quotas, a refounding, a new version, and drops.
A throwaway script also ran four agents with rounds of 2 s, two of them copies of one party, killed them, and put them on any of their last five backups. A carrier bid on a quarter of the auctions, and on every load that had been called ended.
The owner resumed whatever it had not asked to cancel.

| loads | awards | cancelled | expired | held | kills | restores | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 614 | 195 | 265 | 52 | 39 | 95 | 49 | 0 |
| 598 | 164 | 242 | 73 | 33 | 109 | 58 | 0 |
| 579 | 157 | 245 | 65 | 36 | 114 | 67 | 0 |

Of 67 variants of a CSV file, as spreadsheets and people save them, 45 gave the same loads and 22 were refused with their cause. One of those is ordinary: an amount with an exponent, which the one CSV reader refuses on purpose.
