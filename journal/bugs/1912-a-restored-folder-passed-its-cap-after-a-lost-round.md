# 1912: A restored folder passed a standing bid's cap after a lost round

**Found by** an independent test of the mend of 1721.

**How it showed.** A cap of 1 won in a round whose record a refounding lost. The carrier's folder was restored from before that round, and won again.

**Cause.** A lost round counted the bids that the folder or the operators had. Neither had any, so it counted no wins.

**Mend.** If the folder has no bid of that input in a lost round, the round fills the cap.

**Cost.** A whole folder that placed nothing there cannot tell that it is whole. Its standing bid stops too, until its owner raises `wins_max`.

**Still open.** A backup that has only some of the round's bids counts only those. That is from reading the code, and has no test. To fill the cap whatever the folder has would mend it, but would stop every standing bid whose agent had not read the round.

**Test.** `a_restored_folder_counts_a_lost_round_against_its_cap` (cli).
