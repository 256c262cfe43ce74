# A record that was cut otherwise could never be audited (finding 72)

## How it showed
A cheater gave its peers the true record, with one byte moved from the first piece to the second. Once each honest operator had replaced a disk, in turn,
nobody but the cheater had a copy that a client accepts.

## The cause
A worker stores and serves the pieces that it got. Workers and clients had different rules for a piece's length.

## The mend
Both now use `Piece::fits`: every piece but the last is full, by the count in the first piece.

## The test
`a_record_that_a_cheater_cut_otherwise_can_still_be_audited` in `lab/tests/records`.
