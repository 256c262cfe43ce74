# What a party costs besides its sheets

## The problem
In a round of 600 s, a prototype that dropped the probes of bidders who had bid saved 9% of the workers' processor time. Choosing versions cost 12 to 15% more than giving them.

## Quiet bidders
| option | |
| --- | --- |
| Probe every 15 s until 30 s before the close, as the prototype did | Rejected. After a silent power cut and an early close, a result could come 17 s late. P39 promises 3 s, and `a_bidder_with_a_bid_hears_at_once_of_an_early_close_after_a_silent_power_cut` tests it |
| TCP keepalives every two seconds | Not built. They would cost the worker's process nothing, but the simulator and links on QUIC have none, so no test would cover P39 |
| **Write `KeepAlive` to each link in turn, and ask for an answer only from the seventh** | A machine that is back resets the link all the same |

This spares six replies in seven, but not the reads. So it gains less than the prototype. A bidder also no longer probes after every sheet, but only while one is pending.

## V5 beside the sheet
The plan was a nonce in `Submit`. It needs no new message: `LastGrant` follows the sheet in the same write, and the worker holds its answer until it writes the receipt. That costs a frame's header more, and leaves relays and
cheaters as they were. The question is repeated only once the sheet has five receipts, or five answers leave a doubt. Since a repeat waits for the worker's beat, the wait for the last two answers went from 250 to 500 ms.

## Reservations
A process that has had a range asks for the next number at once. If anything has changed, the refusals show what the first exchange would have. One that draws rows still asks first.
Bidders used to prepare between 20 and 30 s after a close, and now do between 10 and 30 s. A later end would leave them longer unable to sign in an outage.

## Each change by itself
These are counted from the code, for one operator and one party. We did not time them apart.

| | before | after |
| --- | --- | --- |
| replies to probes in 570 calm seconds | 326 | 47 |
| writes by the bidder for a sheet with chosen versions | 2 | 1 |
| `Reserve` in a later round | 2 | 1 |
| `Watch` in a round | 16 | 2 |
| the bidder's signature checks for such a sheet, once all operators have restarted | 19 | 5 |

## The client's own time
**It has not fallen.** With its player, the client took 0.62 and 0.80 ms a sheet at 3,000 sheets a second, and the old build 0.45 and 0.66 ms beside it. The machine was very busy. The old build fell behind, which makes
larger batches, so the two are not comparable closely.

The profile is flat. The kernel has 30%, a third of it for waking threads. Signatures have about 11%, counting receipts 2%, and no other function 3%. Working out the round trip at each step had 1.7%, and is now done when it changes.
Each of seven answers wakes a link's task and the driver, and most wake the journal's writer. We expect that only one loop which owns the seven sockets would come near the floor of about 0.2 ms. That is not built.
