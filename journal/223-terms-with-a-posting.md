# Terms go ahead of their posting

## The problem
A posted auction gets its number only when the round that it was posted in has closed, and a bid names that number. So a shipper had to come back, up to ten minutes later, to
give its reserve. If it did not, its load found no carrier. It should post a load and its secret terms in one step, and then be free to go.

## Options
Only the last was built.

| option | why not, or why |
| --- | --- |
| The poster's agent sends the terms when it learns the number | The agent must stay up, which is the problem |
| The terms' ciphertext is in the posting's own sheet | One signature covers both. But that sheet belongs to the round before. Its record and its seed epoch would have to outlive it, a window would be computed from two agreed sets, and the shuffle would have to be repeated for the older one |
| The terms are rows of a sheet of the round in which the auction runs, and name the posting in place of a number | Chosen. That round is open already. The sheet has that round's pads, quota, receipts and record, so nothing about keys or recovery changes |

One function turns terms into bids (`protocol::terms`). The shuffle calls it as it cuts a sheet into fragments, and the audit calls it again. A clearing shard never hears of terms.

## The traps
**Two sheets are not one.** If both were sent at once, the posting might be saved and the terms refused. A rule in which no terms mean no reserve would then sell the load at any
price. So the client signs the posting only once the terms are saved. Terms without a posting do nothing. This costs a second wait for receipts.

**Terms for another version.** A change may be late, and then the version before it is listed. So terms name a version, and each version has its own. They also name a hash of
the parameters, since a poster that lost its disk and chooses its own versions might use one twice. A change without terms has none: to inherit them would apply a reserve for
100 miles to a load of 1,000.

**A poster that dies between the two** must not give the next terms the same version, which would be equivocation. A version is therefore chosen above those of signed terms too.

**A ledger that has forgotten the round** looks like one with no postings. A worker that took it so would clear other bids than its peers under the same masks. It waits for the
record instead.

**The sender's program may read the auction's number**, and a commitment's hash covers it. The client refuses such an input with a posting.

## What it leaves out
Terms are for slot 0 and the first stage. They become a bid of version 0, so after the listing an ordinary bid amends or withdraws them. They can be sent only once their round is
open, which is the case for all of the round before it.
