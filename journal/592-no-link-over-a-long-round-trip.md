# No link was made over a round trip of more than 5 s (finding 292, open in part)

**How it showed.** An independent tester of the core delayed every packet by 3 s, from just before a close. All seven operators were up, and nothing was published in 610 s. Links that broke were never made again. What broke them was not found.

**Cause.** A dial had 10 s for TCP and TLS together, which take two round trips.

**Mend, in part.** Each of the two has its own 10 s. An address that does not answer is given up as soon as before. In the tester's case both rounds were then published under the delay, about 320 s after the first close.

**Test.** `each_round_trip_of_a_handshake_has_its_own_time`, in the host's `far`, fails without the mend.

**Cost.** A peer that accepts a connection late and then stalls can hold a dial for 20 s, where it was 10 s.

**Still open.** In that rerun the bidders did not get all their results in 500 s, and 33 of 236 sheets that had been sent in time were late. No saved sheet was lost. By a reading, a bidder's own dial has one limit of 10 s, and its timeouts adapt only up to
a round trip of 5 s, as `docs/limits.md` says. Those limits also bound how long cheaters can hold a bidder up in the rush, and no change to them was tried. Over 10 s, operators make no links either.
`a_link_is_made_however_far_its_peer_is` shows the latter, and is expected to fail. The bidder's limit has no test of its own.

At 6 s `status` also says "ready" while it lists all its peers as silent. The node does take part, slowly.
