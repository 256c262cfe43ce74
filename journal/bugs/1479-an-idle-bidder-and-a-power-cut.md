# An idle bidder is slow to notice a power cut (finding 1479)

**How it showed.** A review of the documents and the journal listed it. After a power cut that closes no connection, an idle bidder can take a minute to notice, and 12 s to turn to another address.

**Cause.** A gateway that owes nothing is not asked for a sign of life for twelve silences of 4 s, since thousands of bidders may share it.

**Mend.** An idle bidder probes one operator every 15 s, as a waiting one does, and calls the roll if that fails. It then dials beside the silent links, and `Client::reachable` leaves them out.

**Cost.** One small answer in 15 s for each idle bidder.

**Test.** `an_idle_bidder_notices_a_silent_power_cut_within_twenty_seconds`, in `client`, which failed before.
