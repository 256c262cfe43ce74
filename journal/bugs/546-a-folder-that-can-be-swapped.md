# Another user could swap a bidder's folder (finding 246)

**How it showed.** The commands accepted a folder whose parent anybody may write to. Another user can rename such a folder while its agent runs, and put there one with its own `agent.sock` and `page.html`, which then get the owner's bids. It was a lead from a reading of the code, which a developer showed. The test shows that the folder was accepted, and does not play the swap.

**Cause.** Only the folder and its entries were checked.

**Mend.** Every folder and link on the way to it, and on the way to each link's target, must belong to the user or to root. No other user may write to such a folder, unless it is sticky, as `/tmp` is.
A group may write if it has the user's own number and is the user's main group, since many systems make every folder so. Whoever is added to that group is trusted.

**Test.** `a_folder_that_others_could_swap_for_their_own_is_refused` in `cli` fails without the mend.

**Cost.** A folder under a shared directory, or under a service account's, must be moved. That goes for those of `up` and `demo --serve` too. Where access control lists are not reflected in the mode, they are not seen.
