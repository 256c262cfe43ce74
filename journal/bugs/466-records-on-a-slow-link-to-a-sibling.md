# A shard's records never reached its new worker over a slow link (finding 166)

## How it showed
A shard moved to a worker that got 64 KiB a second and heard no peer, as when all operators move a shard at once. The new worker never got the stored records.
An independent attack on the mend of [76](376-large-journals-are-not-handed-over.md) found it.

## The cause
That mend took the timer off the pieces of journals, but records are handed over by other code. There each end gave a piece of 1 MiB a fixed time, and then began the record again.

## The mend
A piece that has not come in time gets twice as long when it is next asked for, up to 320 s. Meanwhile the new worker says each second that it still waits, so the old one does not hang up.

## The test
`records_are_handed_over_on_a_slow_link` in `lab/tests/records`, where a piece takes 16 s.

## What it cost
There is one more message between siblings. After a slow link, a sibling that stops keeps the shard's other siblings waiting for up to 320 s. Below about 3 KiB a second, a record still does not come.
