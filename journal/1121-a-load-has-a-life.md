# A load has a life

## The problem
A posting lived for one round. A shipper who posted it again had to do so before the first result was in, or sit at the board. The first gives one load to two carriers.

## The rule
A load is posted for round R + 1 only if the verified results of every round before R show no award, and the final listing of R lacks its reference. Within one round, a reference is one auction by the protocol.
No node changes.

| option | why or why not |
| --- | --- |
| Write "running in round R" to disk, post, and settle that round | The first design. It survives kills, but not a restored folder: that settles R, knows nothing of the award in R + 2, and posts again |
| **Read every round since the load was made** | Both facts are the operators' word. The folder's memory is only a cursor, and an old one is merely slower |
| Post for every round without terms, and give them after the last result | It would run every round and not every second. But only some rules award nothing without terms, and carriers would bid on loads that are gone |
| A key of persistent state, by which the rule refuses a second award | It holds against a shipper's own slips too. But every rule must be rewritten, and a party may bring in only 16 keys for each posting of its quota, for good |

## Traps
- **The operators forget references** about four rounds after a listing, while results stay. An agent that was away sees an award and cannot say whose it is. If its parameters are the load's, the load ends as `unknown`. If no award has them, it runs on.
- **An empty answer is not "not listed".** The agent's cached outcomes are empty while its calendar is behind. The rule's second half therefore asks the client itself, which waits for the listing.
- **A withdrawal may lose** to the posting before it. So a load is `cancelled` only once a listing lacks it and nothing is signed for the next round.
- **A refounding opens rounds again** that the cursor has passed. The cursor then goes back to the load's first round. No test on real processes covers that.
- **A posting by hand** under the same reference could run in the rounds between. The agent refuses it.
- **The client does not tell the quota,** and signs all of a request or none. Requests double from one, so at least half of the quota is used. The first version waited only for the client to refuse one. But the client does that only under a rule with groups:
  otherwise it signs, and the operators object. So each request now waits for its receipts, and an objection ends the round's postings.

`loads/tests.rs` searches every order of closes, late results, lost sheets, cancellations, backups, restores and forgotten listings over seven rounds, with the product's own `Life`.
It fails if the agent skips a late result, ignores the listing, or ignores a lookalike.

## What it costs
Loads never change, so requests need no order and a repeat needs no name. To raise a reserve for later rounds takes a new load.
All are in one file, which is written about twice a round. That is simple, and sets the limit of 100,000.

Seconds through the API, from one run of a development build on a machine that had eight runnable threads to a core, with the folder in memory:

| loads | add them | list them | cancel one | first 1,000 events |
| --- | --- | --- | --- | --- |
| 50 | 0.05 | 0.002 | 0.003 | 0.01 |
| 50,000 | 6.9 | 3.4 | 5.4 | 2.2 |

Cancelling one of 50,000 copies and writes them all. If one shipper ever has that many, a log of changes and a paged list come first.

## Taken out again
[An independent check](1150-the-promises-on-the-final-code.md) restored folders, and got 29 loads awarded that the agent had called `cancelled`. A cancellation lives only in the folder, so an older copy posts the load again,
after the shipper may have given the freight away. A line in the guide does not mend that, so loads are out of the product until it is mended. Their code is in b1824bef and cf62cef2.

Weighed on paper:

| option | |
| --- | --- |
| an award turns `cancelled` into `awarded` | It makes the list true, but still puts two trucks on the load |
| notice a copy by its file's inode, and stop its loads | It misses a restored snapshot of the disk |
| **the operators hold a count of the folder's cancellations**, as they hold its versions | The one to try. A folder that is behind posts nothing until its owner confirms each load. A load is `cancelled` only once the count is saved |

They are back, with [another mend](1160-a-load-ends-in-a-listing.md).
