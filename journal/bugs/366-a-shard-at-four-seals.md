# A shard stayed at four seals (finding 66)

## How it showed
Two honest operators were down at the close, and came back on whole disks. Two cheaters acked the other three seals and made none. One of them showed a recovering
operator seven quotas of a friend's sheets, so that this honest book was one sheet too long to follow. Five honest operators then talked for ten minutes, and got no fifth seal.

## The cause
The limit on a book grows while a window stands still although enough peers are talking. A closed operator counted the peers from which it had had `Sealed`.
But a peer stops sending that once its seal is in the log. So whoever restarted after the first seals never counted four peers, and never acked the long book.

## The mend
A peer whose seal is in the log counts as having sealed. To go on sending `Sealed` would not do, since the seal in the log may be an earlier incarnation's.

## The tests
`those_who_come_back_after_the_close_ack_a_longer_book_too` and `one_cheater_cannot_keep_the_fifth_seal_out_while_another_operator_is_dead`, in the intake's `long_books`. Both fail without the mend.

## What it cost
An operator that has restarted now lets the limit grow in the same cases as one that has not.
