# Cheaters can slow the log and the fetching of books (finding 1477, open)

**How it showed.** A review of the documents and the journal listed it. Cheaters can make the log's views fail, at about a second a block, or hand over a book one sheet at a time. A rescue can put seven copies on a slow line.

**Mend.** None has been tried yet.

**Test.** None is expected to fail. The slow log was reproduced in the simulator: with two operators 100 ms away and two nearby cheaters, honest entries waited up to 1.02 s and 1.01 s on two seeds, against 0.11 s without cheating.
That test allowed 1.2 s, and so passed. It is on the branch `attempt/stops-tests`, and needs a bound that follows from the honest case. The books and the rescue were not tried.
