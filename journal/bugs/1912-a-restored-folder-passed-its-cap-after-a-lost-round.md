# 1912: A restored folder passed a standing bid's cap after a lost round

**Found by** an independent test of the mend of 1721.

**How it showed.** A cap of 1 won in a round whose record a refounding lost. The carrier's folder was restored from before that round, and won again.

**Cause.** A lost round counted the bids that the folder or the operators had. Neither had any, so it counted no wins.

**Mend.** A lost round fills the cap if the party's sheets are lost with it, or if the folder has no bid there. A first mend did so only in the second case, and a backup with some of the round's bids then counted only those.

**Cost.** A whole folder cannot tell that it is whole. If it had not read the round, its standing bids stop too, until their owner raises `wins_max`.

**Tests.** `a_restored_folder_counts_a_lost_round_against_its_cap` and `a_backup_with_only_some_bids_of_a_lost_round_keeps_the_cap` (cli).
