# A restored folder dropped the load that its standing bid was offered

**Found by** an independent test of the agent.

**How it showed.** A folder was restored between the bid and the confirmation. Its unchanged standing bid sent no answer, and the carrier was named as having dropped the load.

**Cause.** It confirms only a bid that is just what it would bid, and a sheet that is taken back from the operators has no values.

**Mend.** The client takes the pad off its own sheet, runs the sender's program on the value that the standing bid would send, and compares the two.

**Cost.** Under a rule in which the sender's own program draws lots, the two never match, and the owner must still answer by hand.

**Test.** `a_restored_folder_confirms_what_its_standing_bid_has_bid_and_nothing_else` (cli).
