# Trying to break loads, confirming, webhooks and the phone

An independent check of P162 to P174 and their guides, with release builds of `51eee1d6` and of the mends below. The cheating operators came from a build half an hour older.
All ran on the loopback of one busy machine, so it says nothing of time. **No saved bid or answer was lost. No load was awarded twice, or after it was called off.** Shipper and carrier always had the same deal.

## Runs of `verify/history/confirming.py`
Each has 24 rounds of `freight_confirmed` and twelve agents, which are killed, restored, copied or short of quota. Up to all seven operators are killed or paused at closes. The webhooks' receiver fails 6% of posts.

| run | seed | besides | `load.awarded` | answers saved | verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | | 155 | 720 | the checker was wrong |
| 2 | 2 | bad WebSocket, and no node struck | 178 | 758 | the same, and **an expiry under two keys** |
| 3 | 3 | `lie`, `false-listing` | 123 | 642 | the checker was wrong |
| 4 | 1 | | 150 | 843 | passed |
| 5 | 5 | `slow`, `false-extracts` | 134 | 690 | passed |
| 6 | 3 | as 3, after the first mend | 107 | 515 | passed |
| 7 | 2 | as 2, after the first mend | 162 | 853 | passed |
| 8 | 8 | `two-faced`, `omit`, after all mends | 150 | 666 | passed |
| 9 | 9 | after all mends | 147 | 680 | passed |

In runs 1 to 3 the checker took one carrier's results for all results. An agent has only those that concern it, so they now come from the shippers.

## Cases played by throwaway scripts
| case | runs | outcome |
| --- | --- | --- |
| Four folders of a carrier and two of a shipper: other lanes followed between offer and verdict, nine rounds away, wrong answers | 2 | Right, but for the expiry's key in the first |
| 16 files of loads, with BOM, CR, UTF-16, Windows-1252, semicolons, exponents, 64-bit references, or cut short | 2 | Each was taken, or refused with its cause |
| Devices removed while loads are posted, and between offer and verdict | 1 | Right. A confirmation that the removed device had saved counted, though the other listed it as `pending` |
| A successor accepted, and the rule retired, under open loads | 1 | Right |
| A refounding in the confirming window | 4 | Two bugs in the first, and none of them in the others. In one, an agent stopped answering |
| A confirmation before its window, and a full quota | 1 | It counts. With a full quota, a drop is refused with 422 and the confirmation stands |
| 7,023 WebSocket calls of 26 kinds to 21 nodes, in each of runs 2 and 7 | 2 | 18 kinds were closed within 0.1 s. The eight that stall stay open until they are displaced. No node died, and no close moved |
| 5,000 stalled frames at each worker of three operators | 1 | The worker that we watched kept 4,096 and took 59 MiB more. A new bidder reached all seven, and its bids were saved |
| The phone: 30 slots, with closed tabs, kills, two tabs, restored and twin profiles, full and cleared storage, and markup in places | 4 | Three ran to the close, and all 90 prices were right. The fourth stopped before it: storage was cleared under a bid, and the page said that it had stopped, where our script awaited *Welcome* |
| The phone: 14 bids just after the network has gone | 1 | All `pending` within 0.5 s |

A phone's bid that is still under way can outrank one that another device saves meanwhile. It is then marked saved. We counted either as right, since the two requests overlap.

Not tried: https receivers, colleagues' tokens, fleets under confirming, P173 and P174 beyond their own tests, and all of P168 but the cap.

## Mended
1. **One expiry had two keys.** The key had the folder's unread round, and a folder that has missed a listing learns of the end a round later. It now has the load's span.
2. **One award of a load had two keys,** from a backup that was restored after a refounding. The key counted all refoundings, and now counts those that reopened its round.
3. **An offer in a void round never ended** (P167). The carrier had `award.offered` and a saved confirmation, and heard no more while the load went to another. Such offers now get `award.voided`, before the agent reads a new result.
   `award.dropped` would have blamed the carrier.

The guide also said that only an open auction can award a load after a request to cancel. In a round's second window the next round's can too, and the guide now says so.

## Open
- **Without a network, 9 of about 24 bids on the phone got no answer** for the 30 or 70 s that we waited. In the runs that closed, none outranked a later bid. From reading: `Bidder::send` has no time limit on `submit_named`, which waits if the range is lost after `prepare_to_sign`. That is not confirmed, and would hold for any agent.
- **An idle carrier's agent stopped answering at a refounding,** in one run of four. We had not kept its log. From reading: `restart_would_help` probes the disk before it reports the refounding, so another task's error may end the agent first. That is not confirmed either.

## Two changed tests
- `passes_on_the_same_keys_share_their_comparisons` also passes with equality for its 48 counts and both thresholds, so it has no slack.
- `the_line_carries_the_default_quotas_in_small_auctions_too` had some. Six of its seven sizes are refused, and the seventh has 1,713 auctions. The line takes 571 s up to 2,100 and 623 s from 2,200, and the check refuses just there.
  But one that let 3,400 through would have passed. The test now also prices the longest listing that is accepted.
