# 1733: After a restore, a named repeat can be refused although it was saved

**Found by** an independent test of the mends.

**How it showed.** After the close, the repeat of a saved and winning bid got 409, "has closed". The repeat of a file of postings got 409, "with other values".

**Cause.** The mend of 1407 reaches only the requests that get as far as signing.

**Mend.** Before the agent or `bidder` refuses a named request, it takes back the round's sheets and looks for the name's tag (`Client::recognize_orders`, `recognize_posts`). If they carry the request, the folder adopts the name and answers as for any repeat.

**Cost.** Such a refusal takes one more exchange, and in an outage it is a 503. A request that passes pays nothing.

**Test.** `a_named_repeat_after_a_lost_disk_and_the_close_is_known` and `a_named_bid_is_known_after_a_lost_disk_and_the_close` (cli).
