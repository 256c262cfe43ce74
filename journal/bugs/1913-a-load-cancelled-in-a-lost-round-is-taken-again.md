# 1913: An empty folder took a load again that was cancelled in a lost round

**Found by** an independent test of the mend of 1721.

**How it showed.** A refounding loses the record that has a load's withdrawal. An empty folder sends the same file, the load is taken as new, and it is awarded.

**Cause.** Where the postings' record is lost, `unlisted` finds the references by their terms in the next one. A withdrawal has no terms.

**Mend.** Nothing that is kept names the reference, so the folder cannot tell it from a new one. Its history now notes each round whose postings are lost. From then on a new load or posting gets 409 with the doubt `unrecorded`, in the agent, the page and `bidder`, until the request vouches for its references.
That covers the first void round too, whose withdrawals only the record has. The agent asks for such rounds again at each start.

**Other ways.** To vouch once for the folder would let the next old file through. To answer with `reaward` and `revive` would also switch off the checks against what is known.

**Cost.** Such a folder needs the flag in every request with a new reference, for good. A folder that had read the round does not.

**Test.** `an_empty_folder_knows_a_load_that_was_cancelled_in_a_lost_round` (cli).
