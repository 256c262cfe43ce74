# A false record took gigabytes (finding 69)

## How it showed
A worker that was behind took a cheater's offer of 256 pieces for a record of a few kilobytes. The pieces were read into one buffer and decoded before any
signature was checked. The simulated cluster's heap went from 30 MiB to 3,638 MiB.

## The cause
A peer said how long a record is. So did it in findings 70, 71 and 73, which have the same mend.

## The mend
A `ShardResult` now has a `RecordSize`: how many sheets the record has, their bytes, and the bytes of the results and the carry. These follow from the agreed set and
the results, so all workers state the same, and the head certifies them. The books are bounded by the counts in the seals.

The publication and the seals open the record. A receiver checks both in the first piece (`Piece::opens_record_of`), and refuses an offer of more pieces than they allow.
A worker also decodes no part beyond its own bound, so a cheater cannot move the sheets' bytes to where they would take more memory.

A Merkle tree over the pieces would let each prove itself. But every worker would then have to sort, encode and hash the whole record before the head is signed.

## The test
`a_false_record_takes_no_more_than_the_true_one` in `lab/tests/records`, with a false opening and with a true one.

## What it cost
The format: a `ShardResult` has three more numbers. Each sheet's and each result's encoded length is worked out once.

## An independent attack
The size follows from canonical encodings of what the head's hashes cover, so it is the same at all honest workers, and no true record is too long for it. No fetch can spin.
That much was read. A second attack ran records of up to 1.2 GiB, slow links, bidders that ask about other rounds meanwhile, and many readers of one carry.
It found [131](431-a-long-record-was-read-for-each-piece.md), [132](432-repeated-requests-filled-a-slow-link.md), [141](441-a-long-carry-never-came.md) and [157](457-long-results-are-read-for-each-page.md).
