# Two tasks opened one record at once, and the worker stopped (finding 158)

## How it showed
An auditor fetched a stored record while a bidder asked for that round's results. A worker stopped with "it is open already". Any admitted party could have done both.

## The cause
It came in with the mend of [131](431-a-long-record-was-read-for-each-piece.md), which gave pieces a task of their own. A journal can be open only once.

## The mend
Whoever opens a record's journal holds `Archive::take_turn` for its window.

## The test
`a_record_can_be_fetched_while_it_is_read_for_its_results` in `lab/tests/records`.

## What it cost
A piece waits while its own record is read from the disk for somebody else.

It was found by a developer, after the mend of finding 131.
