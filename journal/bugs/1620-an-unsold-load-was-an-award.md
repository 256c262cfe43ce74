# An unsold load was told as an award

**Found by** an independent test of the clients.

**How it showed.** Under `volume_share.bh`, a load that nobody bid on gave `award.made` in each run.

**Cause.** Any output that was not zero made a party's own auction an award, a serial number too.

**Mend.** If the rule has a public `winner` and it is none, the party's own auction is no award.

**Cost.** Such awards that are listed already stay, since their ids are given out.

**Test.** `an_auction_without_a_winner_is_no_award_whatever_else_it_tells` in `crates/agent/src/awards/tests.rs`.
