# A worker that was cut off denied an admission (finding 282)

**How it showed.** It was a lead, which a developer showed in the simulator. Workers of five operators were cut off from their control nodes, and then a party was admitted. Its client said that the operators had not admitted the key.
An agent asks again, but a command ends there, and its bid is not sent. If each of those workers had a sibling that knew the party, the client stayed with the stale gateway, and its bid was not saved within 8 s.

**Cause.** A gateway answered `Unknown` from its own copy of the ledger, however old. It said `CutOff` only to parties that it knew.

**Mend.** A gateway that does not hear its control node closes the link of a key that it does not know. The client then tries the next gateway. If there is none, the user is told that too few operators answer.

**Tests.** `workers_that_are_cut_off_deny_no_admission` and the one after it, in `client`. Both fail without the mend.

**Cost.** While three operators' control nodes are down, a key that really is not admitted is told only that too few answer.
A denial is still only advice: a worker takes up to 5 s to notice a silent cut, and its control node may itself be behind in the log.

**Is a close owed a move?** By a reading of O1, no. With three or four operators behind, three others show the height that they lack, and that is an outage. With five behind, only two show it, and those could be cheaters.
So a party that is admitted during such a cut cannot bid until it heals.
