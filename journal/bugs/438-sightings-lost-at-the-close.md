# Sightings that were lost at the close refused timely bids (finding 138)

## How it showed
An attack on [361](361-a-late-bid.md) and [419](419-sightings-asked-for-once.md) found two ways.
- A sheet reached all seven operators a second before the close. Their links then lost everything for 0.9 to 1.5 s, which is no outage. The sheet was refused as late.
- Four honest operators were heard, but heard nobody, for the last 10 s. The fifth was in touch, and with two cheaters refuted the outage. It alone had booked the sheet, and the cheaters kept its seal out.

Before there were sightings, both sheets would have been in every honest book.

## The cause
An operator sealed as soon as it was clear that the close would not move. That is the very moment at which it hears its peers again, so it had no time to ask for what it had missed.

## The mend
After a gap of 0.7 s in the heartbeats, a seal by the clock waits for the pending sheets, until its author has heard a quorum for a second. It asks for their sightings, and books them.
The operator has closed all the same: it takes no new sheet, gives no receipt, and acks its peers' seals. So the sheets that it books were all taken in time.

## The tests
`a_timely_sheet_counts_although_its_sightings_are_lost_until_the_close` and `so_does_one_whose_sightings_only_one_honest_operator_could_hear`, in the intake's `broken_rush`. Both fail without the mend.

## What it cost
After such a gap, a seal waits up to a second if some sheet is never sighted, which any bidder can bring about. With no gap it does not wait. `a_sheet_that_is_never_sighted_puts_off_a_seal_only_after_a_gap_and_by_a_second` shows both.
