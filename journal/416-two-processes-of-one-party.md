# Two processes of one party (finding 116, partly open)

## How it showed
An attack on [reservations](345-versions-are-reserved.md) found it. One process of a party was running. A second, on another folder, had a bid saved and ended.
The first then amended that bid. The amendment was saved, and the older bid stood. No operator cheated, and nothing failed.

## The cause
Ranges of versions are in the order in which processes reserved them, and a process never learned that a later one had. So all that the later one signed outranked it.
By a reading of the old code, versions from the clock had the same flaw within a window that the first process had already prepared for. But they were renewed
for each window, and reservations were not.

## The mend
Workers already sent each grant on all of the party's links. A process now listens, and once three operators have told of a higher range, it reserves anew before its
next bid (rule V4). Two cheaters cannot set that off. It also reserves anew for each window, so news that it missed does no harm beyond the windows that it has prepared for.
It reads its range only when it signs, or a call that began under the old range could jump past the new one.

## What it cost
No message or format has changed, and a bid of a lone process that has prepared for its window waits for nothing new. Preparing takes two more round trips for each shard in
every window. Until then, and after another process has reserved, a bid cannot be signed unless five workers answer. So an agent that has been out of reach since before it
prepared for a window turns bids for it away, where it used to keep them.

## What is open
A process has prepared for a window, and fewer than three operators' news of another's reservation reaches it before it signs there: it is cut off or paused, it has lost its links, or
cheaters keep silent while an honest link is down. Its amendment in that window is still saved and outranked.

- We tried a new reservation before each bid, and the amendment then stood. But no bid can then be signed unless five workers answer at that moment, and both
  `resending` tests of `client` failed. To confirm the present range has the same fault, and lets two silent cheaters make each bid wait for the slowest honest operator.
- To sign again on learning of the higher range is unsound, so we did not build it. A process that takes an order while it is out of reach cannot tell whether the other's bid came before
  or after. If after, signing again would overturn a saved amendment.
- Left to try: confirm the range while the sheet is on its way, and give an outranked bid a fate of its own in place of *saved*.

## The tests
In `crates/client/tests/bidder/versions.rs`, `if_a_process_that_started_later_has_bid_meanwhile` and `even_unheard_by_a_process_that_has_only_prepared_for_another_window`
fail without the mend. `two_cheaters_that_tell_of_a_later_process_hold_up_no_bid` guards the threshold.
`even_unheard_by_a_process_that_has_prepared_for_this_window` is expected to fail.
