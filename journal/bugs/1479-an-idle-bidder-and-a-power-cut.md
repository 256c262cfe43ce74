# An idle bidder is slow to notice a power cut (finding 1479, open)

**How it showed.** A review of the documents and the journal listed it. After a power cut that closes no connection, an idle bidder can take a minute to notice, and 12 s to turn to another address.

**Cause.** A gateway that owes nothing is not asked for a sign of life for twelve silences of 4 s, since thousands of bidders may share it.

**Mend.** None has been tried yet.

**Test.** `an_idle_bidder_notices_a_silent_power_cut_within_twenty_seconds`, in `client`, is expected to fail.
The 20 s are the test's own choice. A first version called `is_in_touch`, which has the links probed at the full pace, and that bidder noticed in time. The turn to another address has no test.
