# A cheater could make any number of a bidder's QUIC connections linger (finding 149)

**How it showed.** By reading, as one of the exceptions of finding 94. An ended connection lingers for three round trips, the peer decides how long those seem, and it can make the bidder dial again.

**Cause.** A bidder's calls took no place in `quic::Room`, because one process may speak for many bidders.

**Mend.** Each bidder has 16 places with each operator. A link that finds none stays on TCP.

**Test.** `one_operator_can_make_only_so_many_of_a_bidders_connections_linger` in `host`.

**Cost.** A bidder that is busy with over 16 workers of one operator has the other links on TCP.
