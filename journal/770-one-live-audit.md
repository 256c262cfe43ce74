# One live audit

## The problem

Two branches had each built an audit of a running cluster ([235](235-auditing-a-live-cluster.md) describes one).

| | `bidder DIR audit` | `audit --live` |
| --- | --- | --- |
| where the log ends | what five operators first stated | wherever five had nothing more to give |
| a lot too long for one answer | fetched in pieces | not handled |
| at the gateway | a fair queue, one question for each party | 20 answers a second for all |
| struck sheets | checked against the log's revocations | unknown to it |
| postings, terms, the shuffle | unknown to it | checked |
| goes on with later windows, takes an operator's key | no | yes |

## The choice

Keeping both would have left two readers of the log, one of them with bugs that the other had mended. So there is one `LiveAudit`, and both commands call it. It has the first one's
reader, which now resumes from a verifier's tip, and the second one's auditor, which takes a window at a time. A folder goes through the same auditor.

The two differed on a record that is slow to come: one gave up, and the follower warned. A follower that called the first in a loop would begin a long download anew each time, and never finish it.
So the caller says what an overdue record means, and the download goes on meanwhile.

## Missing vouchers

The ledger keeps only each shard's latest vouched window, so the audit notes the vouchers as it replays the log. `verify --record` uses the same notes.

| report | against it |
| --- | --- |
| only gaps, which the log can never fill | An honest worker leaves none. It stalls, and a stall would go unreported |
| every window without one | A voucher is made a second after its results, so the last window would nearly always be listed, and two audits a moment apart would differ |
| **every window but the last** | A run that closes its rounds by hand, within a second of each other, lists a few |

A missing voucher does not make a record unsound: the results stand on their own signatures.

## What the merge got wrong

All of these merged cleanly, and showed only when they ran.

- The history's rule on timely sheets looked up the close of a posted run's round 0, which has none. It now wants every sheet of that round agreed.
- `agents.py` started nodes without making their folders.
- Simulated rules with groups have a capacity, so operators checked them for room, at 4 GiB a shard. Nine seeds in a hundred could not deploy.
- With one close for a window, the history's rules on closes go by round and not by shard. That is stricter: a close that any party was told now binds every shard.
