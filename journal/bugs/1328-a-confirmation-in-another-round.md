# `bidder confirm` answered in another round

**Found by** an independent test of the command line.

**How it showed.** A carrier ran `offered`, listed the next round's auctions, and typed `confirm 0`. That was saved in the next round. The offered load was dropped.

**Cause.** `offered` and `auctions` shared one note of the round that was last shown.

**Mend.** The offers have a note of their own, and every answer without `--round` goes by it, `bid confirm` and `upload confirm` too. If `offered` has never run, the listed round is taken only once its bidding has closed.

To answer in whichever round is confirming now would let a late answer slide into the next round's offers.

**Cost.** Whoever has once run `offered` must run it in each round before answering, or name the round.

**Test.** `the_command_confirms_the_offers_that_it_last_showed` (cli).
