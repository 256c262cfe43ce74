# A stalled log gives late bids no more time

## The problem
[Journal 121](121-late-bids-through-cheaters-books.md) said that a late bid takes two cheaters and a slow honest operator. That assumed
that the log takes five honest seals at once. An independent attack stalled the log with one cheater, whose friend bid 45 s after the close
and won: the honest operators held the cheater's late seal as they would any other. That stall is [mended](150-time-is-shared-by-the-clock.md),
but cheaters can always cost the log some views, and the network can cost it more.

## What we considered
A late seal needs three honest holds. An operator that already has five seals with their holds can refuse its own, and the shard can still be fixed.
We worked through the first three on paper.

| rule | how it fails |
| --- | --- |
| Once five are held, hold no seal with sheets that we have not seen | A friend lodges a thousand versions in good time, through a cheater's book. Later the cheater seals just the part that ends with the one it wants. All were seen |
| Once five are held, hold no further seal | Cheaters show their seals and holds to one honest operator first. It stops before it has held the last honest seal, so the others never have five, and go on holding |
| Wait a second more, and refuse while we have any five that the ledger would take | Two cheaters that restart in turn might keep us at five that are always void by the time the log orders them |
| The same, but nobody who has restarted since then counts towards the five | This is what we built (`intake::cutoff`) |

## Why it holds
In that second every prompt honest seal gets every prompt honest hold. So each prompt operator has five seals that no cheater can void,
and refuses for as long as the log stands still. Holds are now repeated to everyone, and not sent again to their author on request.

It stops nothing. An operator refuses only while it has five that the ledger would take, and it submits them all itself. A restart can only
shrink the set of those who count, so either some five get in, or the operator goes back to holding. A move of the close starts all this afresh.

It adds no hop. In a close that takes less than a second, the only differences are that we verify the holds that come after the first five
seals, and may repeat our own.

## What it does not give
- Late bids still have that second and two hops. It is a timer, but it decides only whether we hold.
- A cheater whose seal was held in time can choose later whether to submit it.
- With fewer than five prompt honest operators, journal 121 stands.

Without the refusal, three of the tests in `intake`'s `stalled_log.rs` count the late bid.
