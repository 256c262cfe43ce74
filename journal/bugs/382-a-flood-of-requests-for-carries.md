# Requests for carries kept bidders from stored results (finding 82)

## How it showed
A cheater kept asking for the carries of two stored windows in turn. A bidder that had been away got nothing from any honest operator in 60 s.

## The cause
Each request had a record read, for which nobody paid, and operators' questions always went before bidders'.

## The mend
Operators and bidders [take turns](381-old-rounds-jammed-the-reader.md). The reading is charged to whoever asked for the carry, and is left out if that asker has given up.

## The test
`a_flood_of_requests_for_carries_keeps_no_bidder_from_stored_results` in `lab/tests/records`.

## What it cost
An operator that catches up can wait for one bidder's reading before each of its own.
