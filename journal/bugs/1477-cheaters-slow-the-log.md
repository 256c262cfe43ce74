# Cheaters can slow the log and the fetching of books (finding 1477, open)

**How it showed.** A review of the documents and the journal listed it. Cheaters can make the log's views fail, at about a second a block, or hand over a book one sheet at a time. A rescue can put seven copies on a slow line.

**Mend.** None has been tried yet.

**Test.** `cheaters_that_are_nearby_cost_no_more_than_their_silence` (consensus) is expected to fail: entries wait 1.00 s, against 0.79 s if the two are silent. The slow log was reproduced in the simulator: with two operators 100 ms away and two nearby cheaters, honest entries waited up to 1.02 s and 1.01 s on two seeds, against 0.11 s without cheating.
The books and the rescue were not tried.
