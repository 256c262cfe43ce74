# Lost sightings were asked for only once (finding 119)

## How it showed
A sheet reached all seven operators two seconds before the close. Their links lost what was sent in the next second, which is no outage, so the close did not move. The sheet was refused as late.
Before [361](361-a-late-bid.md) it would have had seven receipts at once.

## The cause
An operator asked for a pending sheet's sightings once for each time that its bidder sent it, and bidders pause for 2 to 8 s. The request also waited in one queue behind every other party's pending sheets.

## The mend
An operator asks every three ticks until the sheet is sighted, for as long as it takes bids. The parties take turns in each request. A bidder's repeats no longer play a part.

## The tests
`a_timely_sheet_is_saved_although_its_sightings_and_the_first_requests_for_them_are_lost` and `one_partys_pending_sheets_do_not_put_off_the_request_for_anothers_sightings`, in the intake. Both fail without the mend.

## What it cost
A sheet that fewer than three operators ever get is asked about until the close. With a flood of them, that is 32 KB to each peer and 16 signatures in each tick, which a flooder could get before only by sending its sheets again.
