# A national market on separate machines

## The questions, written before any machine was borrowed
On one machine of 32 cores, Region's players take more processor time than its operators, and both are at their peak in the same second ([920](920-a-load-generator-to-believe.md)).
Nation is ten times that, and its 700,000 links alone do not fit.

1. **Can one worker on four cores serve an eighth of Nation, when the players have machines of their own?** Eight of those are the 32 cores that an operator may have. How many cores do the players need so as
   not to be the bottleneck? The smallest cluster that answers this has five such workers, and about as many machines for 12,500 parties.
2. **Do eight such workers serve Nation in 3 s?** This adds what one worker cannot show: the shuffle, results from eight shards, 50,000 postings, and a ledger of 100,000 parties.
3. **Written after the first three runs: do brokers' receipts keep to 0.5 s once their links no longer wait for the beat, and do 32 cores do better as sixteen machines, with sixteen lines?** One machine shows neither QUIC between
   machines at this size nor the lines' limits. It takes as many cores as the second question.
