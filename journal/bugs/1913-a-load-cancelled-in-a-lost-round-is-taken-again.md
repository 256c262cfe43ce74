# 1913: An empty folder takes a load again that was cancelled in a lost round

**Found by** an independent test of the mend of 1721.

**How it shows.** A refounding loses the record that has a load's withdrawal. An empty folder sends the same file, the load is taken as new, and it is awarded.

**Cause.** Where the postings' record is lost, `unlisted` finds the references by their terms in the next one. A withdrawal has no terms.

**Open.** No mend was tried. Neither the folder nor a kept record names the reference, so the agent could only hold every load that such a folder ever adds. It does tell of the lost round.

**Test.** `an_empty_folder_knows_a_load_that_was_cancelled_in_a_lost_round` (cli), which is expected to fail.
