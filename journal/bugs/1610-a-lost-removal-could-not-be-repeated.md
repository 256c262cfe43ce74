# A removal that a refounding lost could not be seen or repeated (finding 1610)

**How it showed.** An independent test of the clients found it. `show` and `remove-device` timed out on the healthy new cluster, the owner's agent said that its key was not admitted, and the removed phone's bid was saved.

**Cause.** A device took any record older than its own for a sign of operators that lag, and waited for ever.

**Mend.** It takes such a record once the operators have kept showing it, and so can show and change the account. Safety does not rest on that wait: a device never goes back to keys that it knows to be replaced, since the thief could read its bids.
It says that the removal is lost, in the commands and in the agent's answers, and goes on by itself once the owner has repeated it.

**Until then the removed device can still bid.** The survivors never heard of the removal, and only the recovery code can make it. A device could keep the signed record and submit it again, but it fits only if every earlier change is submitted first, and only the device that made each has it.

**Test.** `an_owner_is_told_of_a_lost_removal_and_bids_once_it_has_repeated_that` (cli).
