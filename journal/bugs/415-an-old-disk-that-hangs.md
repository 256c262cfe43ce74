# An old disk that hung kept a shard's new owner from serving

**How it showed.** An operator drained a worker, and that worker's disk hung while it was offering its records. The new owner fetched no further old record and did not serve the shard,
though six counterparts had every one. So `drain` would not have returned. An independent attack on [finding 75](375-all-drain-at-once.md) found it.

**Cause.** For a record too old to be live, the new owner asked its sibling first, and its counterparts only once that had ended. The sibling says "reading" every second for as long as its disk takes, so it never ended.

**Mend.** A sibling has two seconds to itself, as a peer has. Then the counterparts are asked as well, and the first true copy is taken. The sibling is not cut off, since it may have the only one.

**Test.** `an_old_disk_that_hangs_does_not_keep_the_new_owner_from_serving` in `lab`'s `moves_at_once`.

**Cost.** A record that takes a sibling over two seconds may be fetched twice at once.

**An independent attack**, by reading only, found nothing. A sibling that hangs loses its link with the first record and does not call again, so it costs two seconds once, and not for each record.
