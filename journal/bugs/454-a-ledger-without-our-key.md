# A worker took a ledger that lacks its key, and panicked (finding 154)

## How it showed
Unused seed 736 of `garbled_frames_within_an_operator_may_stop_it_and_harm_nobody_else` ended in the panic of [finding 104](404-seeds-of-another-operator.md), which had been mended.
Only an operator's own control node can cause it.

## The cause
That mend held the seeds against the worker's ledger. Nothing held the first ledger against the worker's own key.

## The mend
A worker stops with an error unless its first ledger has its key in its place. Later ledgers must already have the same keys as the first.

## The test
`so_does_it_on_a_ledger_that_lacks_its_key`, in the lab's `foreign_seeds`, ends in that panic without the mend. Seed 736 passes too, but other mends have changed its schedule, so that says little.

It was found by the fuzz tests, with the unused seed 736.
