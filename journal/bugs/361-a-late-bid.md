# A bid that was made after the close counted (finding 61)

## How it showed
One honest operator was down, and the other four closed on time. Two cheaters kept their seals back for five minutes, took a friend's new sheet, and sealed. The sheet counted.

## The cause
A book was acked whatever the age of its sheets. [121](../121-late-bids-through-cheaters-books.md) gave up on proof of age, since an honest book could hold a sheet that only its author had seen,
and had given a receipt for. That took for granted that a receipt is given at once.

## The mend
An operator that takes a sheet before its close sends everyone a signed *sighting*. It books the sheet and gives its receipt only on three sightings, and journals them with the sheet.
A sheet is handed from one operator to another only with three sightings, and a copy of a book stops at the first sheet without them. So one rule covers acks, recovery and the search for a sealed book.
A handover carries the sightings in its journals. A move of the close needs nothing, since a sighting stays true. [The protocol](../../docs/protocol/arguments.md#a-late-bid-does-not-count) has the arguments.

These were weighed on paper, and not built:

| option | why not |
| --- | --- |
| Give the receipt at once, and gather the sightings beside it | An honest book could have a sheet that is never sighted. Its author cannot drop it, and nobody would ack its seal. |
| No signatures: book on five operators' word, and ack on three | An honest operator that loses its disk cannot say again what it saw. If it took a cheater's word for it, a restart would let a late sheet in. |
| Sign for an id without having the sheet | No quota could bound that, and a friend could lodge a sheet for every price. |
| Seal a hop later, to book the sheets that race the close | Every result would wait for it. |

## What stays
Two cheaters can still choose after the close among unsaved sheets that one honest operator took in time. The protocol shows why no rule can prevent that and keep every saved sheet.
"In time" is by that operator's clock and ledger, or in a window that is closed by hand, until it hears of the close.

## The tests
- `two_cheaters_cannot_take_a_bid_five_minutes_late_while_a_third_operator_is_down` first showed the bug with cheaters who ran the honest code, and could now book nothing. So they now book the sheet
  by force, try four kinds of false third sighting, and are among those that the returning operator recovers from. It fails with the planted bug `unsighted-sheet-fetched`, which is the old rule for fetched sheets.
- The intake's `sightings` tests show that no saved sheet or seal is lost: with lost sightings, with sightings that only one honest operator got, after a restart and a handover, and in 40 random runs with moves and lost disks.
- The model of receipts has two new properties: an honest operator can prove its book, and nobody honest vouches for a sheet that nobody honest took in time. It clears 4,340,432 states with two faults and sightings
  that come at once, and 1,821,689 with one fault and sightings that come at any time or never. With both together it passed 14 GB, and we stopped it.

## What it cost
- **A receipt takes one more hop** between operators, so a sheet must reach three of them a hop before the close. The way from the close to the agreed set still takes five hops.
- An operator that hears fewer than two others gives no receipts, and a sheet that reaches fewer than three never counts.
- Each sheet takes up to 810 bytes more in the journal, in the spool and when it is fetched, and about 50 more in the index. Each group of up to 64 costs an operator one signature, six messages and two or more checks.
- Operators' intervals do not end together, so a group may get its receipts in parts, each with a flush and a signature. For 20 sheets in the rush we saw 6 to 8, where
  `the_interval_shrinks_towards_the_close` allows 7. That test keeps its limits, and now gives the peers the sheets first. `the_wait_for_sightings_at_most_doubles_the_commits` bounds the cost.
- The messages between counterparts and the intake's journal have a new format.
- Tests that sent a sheet to one operator now send it to three, and the sheets that straddle the close in `hops` are sent a hop earlier.

It also lowers what a party can make a worker hold, since each honest operator sights one quota at most.

## An independent attack
It found [419](419-sightings-asked-for-once.md), a timely bid that was refused, and [421](421-a-close-by-hand-that-was-missed.md), a late one that counted.
No saved sheet was lost and no honest book went without acks in `every_saved_sheet_is_agreed_by_five_who_go_on_from_current_disks`, which joins sightings with kills, handovers and two cheaters who die at the close.
By reading, nothing was found in the checks of sightings that are passed on, or in the order of the journal's records. A worker that is stuck in recovery still lets the limit on a book grow,
but a cheater can fill it only with sighted sheets.

A second attack tried short gaps and one-way cuts at the close, and cheaters who choose their round trips or send heartbeats early. It found [438](438-sightings-lost-at-the-close.md), [439](439-proposals-set-at-odds.md)
and [440](440-overtime-used-up-early.md), in each of which timely bids were refused. None lost a saved sheet. [Other leads](../302-leads-intake.md) came to nothing.
