# The promises, with spares, changing shards and devices

An independent check after the path of a sheet and of a result had changed: extracts, the pool, spares, a changing number of shards, groups over shards, and accounts.
It added P125 to P159 to `verify/promises.md`. P109 now says that a replay needs the operator's cold store, if it has one. No other row changed.

**No run lost a saved bid, posting, term or state, gave a wrong or second result, or named an honest party.** One bug kept a party from bidding, and is mended.

Every node was a release process on loopback. The 32 cores were shared, at a load average of 90 to 380, so the times say little.

## Two kinds of run

The lab's player gives its own versions, and has one process for each party. So it cannot show rival processes, a sleeper or a device. `changes.py` does, through real agents.
Under `lane` a lost bid shows only if it would have been first or second. So that script has a rule of its own, `tally.bh`, which gives the shipper every input that counted, their sum over the group, and their sum over all rounds.
A request may stand unless it was refused, or had ended before a saved one for its slot began. Each run also doctors its own record, and every rule must notice.

The first schedules for spares lost three workers. Those prove little, since two more honest operators have every sheet. In `only-mirrors-left` both cheaters omit and all five honest workers die for good.

## The bug: two agents of one party used up its quota

Under a rule with groups, a carrier with two running agents got 422 for the rest of a round, after some 30 bids of a quota of 500: "earlier processes of this party may have signed the rest of its quota".
The first runs passed all the same, since a refusal loses nothing that was saved. It showed only in a table of the answers, and is now the rule `no_quota_runs_out`.

An agent draws half a quota ahead (Q4), and that margin was fixed once it had first asked. Two agents that asked at once each stepped past the other's draw, half a quota at a time, until both quotas were gone.
The code is older than accounts, but a phone beside an office makes it usual.

| option | |
| --- | --- |
| drop the margin at the first clash | An agent then has nothing to sign with in an outage |
| halve it at each clash | Two agents can still lose one and a half quotas |
| **keep a sixteenth at each clash** | Eight devices lose about three quarters of the spare quota at most |

Those figures are worked out, and only the last was built. `processes_that_take_stock_at_once_leave_the_whole_quota` failed with two devices before, and passes with two, three and eight.
The rows that a request really needs cannot shrink, so two large uploads that collide can still cost quota. `docs/limits.md` says so.

## Every run

Build A is an unnamed one from shortly before B, which is `7e53386b`. C is `b6f26504`, and D is `930254b2`, which has the mend. Schedules had 1,200 bids a round and `--crowded`, unless a row says otherwise.

| build | run | outcome |
| --- | --- | --- |
| A | `spare-takes-over`, `spare-dies-too`, `extracts-and-dead-homes`, `resharded-postings`, `resharded-state`, `resharded-fleet` | passed |
| A | `spare-and-sleepers` | No verdict. It gave `--choose-versions` to a workload with equivocators, which the player refuses |
| A | `changes.py`, seed 1 | No verdict. Four shards did not fit the default disk, and the motion was rightly refused. Its advice names `--disk`, which `admin limit` has and `admin shards` lacks |
| B | `spare-and-sleepers`, `killed-after-results`, `five-shards-wiped`, `fleet-cut-off`, `posted-blackouts` | passed |
| B | `changes.py`, seeds 1 and 2 | Passed, with only 7 and 3 auctions, since a shipper had a quota of one posting. Seed 1 shows the bug 189 times |
| B | seeds 3, 4, 5 (`--aged`), 6 and 7 (`--aged`) | Passed, before the rule on quotas. The first three show the bug 490, 371 and 177 times. The other records were not kept |
| B | `agents.py` beside `false-extracts` | passed, with 5,240 requests saved |
| C | `changes.py`, seeds 8 and 9 (`--aged`) | **Broke `no_quota_runs_out`**, 65 and 114 times, and no other rule |
| C | seed 10 | passed |
| C | `only-mirrors-left`, `all-owners-wake`, `all-mirrors-stale`, `ended-shards-lost`, `far-overload`; `chance.py` 111001 to 111003 | passed |
| C | `standing.py`, `following.py`, and `tidewater.py` beside `false-extracts` | passed, with 2,002 of 2,002 results right |
| C | `resharded-state`, 400,000 bids a round | passed, with 4,775 of 125,281 sheets late |
| C | `only-mirrors-left`, 400,000 bids a round | Passed, but no close moved, and 9,450 sheets were late. Without `--crowded` it passed with none late, and results after 13 s |
| C | its first round alone, without `--crowded`, with kills 0.05 to 2 s before the close, which must move | Eight small runs of eight passed, with results after 10 to 12 s. At full size two passed, and **one moved no close**, with 5,666 sheets late |
| D | `changes.py`, seeds 3, 4, 8 and 9 (`--aged`), each of which had shown the bug. Seed 4 had one other cheater | passed, with no refusal for a quota |
| D | `only-mirrors-left`, `all-owners-wake`, `all-mirrors-stale`, `spare-dies-too`, `extracts-and-dead-homes` and the three `resharded-` schedules | passed |

Where no close moved, the lab dealt its five kills 0.14 to 0.27 s apart, and the third struck 40 ms after the close. So five operators were up until the close, and there was no outage to move it.
The late sheets broke the rule that nine in ten are in time, and no rule of safety. The earlier run with 9,450 late has the same wait of 5.3 s, but its folder was not kept.

In `changes.py` two operators always cheated, by `omit`, `lie`, `two-faced`, `silent`, `forge`, `stingy` or `false-extracts`. A run had 28 to 47 faults, and 5 to 20 shards went on from a mirror.

## A wrong guess

A copy of a removed device said that too few operators answer, in a healthy cluster. The check gave it `--patience 3`, and the true message takes 3.1 s. It now gives more.

## Seen, and not mended

Twice an agent said that the round had no auction 0, while another agent already had the listing. Nothing was sent. By reading, a bidder believes the third highest count of five, so two cheaters and one
operator that is a block behind can make it short for a moment. That was not reproduced.

When `admin shards` is refused for disk, its advice names `--disk`, which is an option of `admin limit`.

## Not tried

No wiretap, so nothing is shown of P128 beyond a stolen folder's failing to read a result. No bug was planted in the product to try the new schedules. One party borrowed, and nobody emptied the pool.
No run here tried rosters, disasters or the scrub.
