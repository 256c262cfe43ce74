# 1733: After a restore, a named repeat can be refused although it was saved (open)

**Found by** an independent test of the mends.

**How it showed.** After the close, the repeat of a saved and winning bid got 409, "has closed". The repeat of a file of postings got 409, "with other values".

**Cause.** The mend of 1407 reaches only the requests that get as far as signing.

**Mend.** None was tried yet.

**Test.** `a_named_repeat_after_a_lost_disk_and_the_close_is_known` (cli) is expected to fail.
