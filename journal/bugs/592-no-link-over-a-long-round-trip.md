# No link was made over a round trip of more than 5 s (finding 292)

**How it showed.** An independent tester of the core delayed every packet by 3 s, from just before a close. All seven operators were up, and nothing was published in 610 s. Links that broke were never made again. What broke them was not found.

**Cause.** A dial had 10 s for TCP and TLS together, which take two round trips.

**Mend, in part.** Each of the two has its own 10 s. An address that does not answer is given up as soon as before. In the tester's case both rounds were then published under the delay, about 320 s after the first close.

**Test.** `each_round_trip_of_a_handshake_has_its_own_time`, in the host's `far`, fails without the mend.

**Cost.** A peer that accepts a connection late and then stalls can hold a dial for 20 s, where it was 10 s.

**What that left open.** In that rerun the bidders did not get all their results in 500 s, and 33 of 236 sheets that had been sent in time were late. No saved sheet was lost. By a reading, a bidder's own dial has one limit of 10 s, and its timeouts adapt only up to
a round trip of 5 s, as `docs/limits.md` says. Those limits also bound how long cheaters can hold a bidder up in the rush, and no change to them was tried. Over 10 s, operators make no links either.
`a_link_is_made_however_far_its_peer_is` shows the latter, and is expected to fail. The bidder's limit has no test of its own.

At 6 s `status` also says "ready" while it lists all its peers as silent. The node does take part, slowly.

## The rest of the mend

**Reproduced** for bidders in the simulator. At a round trip of 6 s a client never finished starting, and one whose network had slowed to 8 s never linked again after its operators restarted.

| option | against |
| --- | --- |
| Longer limits | Any limit is too short for some network, and a long one keeps a bidder at a gateway that hangs |
| Double a peer's limit after each timeout, beside a quick attempt | It works, but the limit is state that must also come down again. Once quick attempts run beside the first, nothing is gained by ever ending that one |
| Park an attempt that has timed out, inside the network, for the next caller | No caller changes. But it is hidden state, the simulator would not run it, and a link that nobody claims must be found and closed |
| **The first attempt has no limit, and quick ones run beside it** | A proxy that accepts a connection and stalls for ever, in front of a peer that is over 5 s away, is waited for in vain |

So the host's network has no clock for handshakes any more. A caller's handshake lasts until the table of sockets needs its room, which always took the oldest stranger first. Every caller that dials once
already had a limit of its own. The kernel ends an attempt whose peer has vanished ([610](610-links-that-were-ended-for-no-reason.md)).

A bidder had three more limits: 12 s for a welcome, 8 s for a sign of life, and 10 s to try another gateway. They now follow the round trip to *that* operator, and not to the fifth nearest.
Otherwise two near cheaters that answer handshakes and give no receipts would keep a bidder from the two far operators that it needs. A cheater can stretch only the limits of the link to itself.

Round trips of over 5 s used to be thrown away, since an answer that sat out an outage says nothing of the distance. One that is measured on a new link now counts, and so does one that agrees with it.
Intake measures none on new links, so its judgement of outages is as it was.

**Tests.** Three in the client's `far`, at round trips of 6 to 20 s, and four in the host's, with handshakes of 25 and 60 s. The client's first two, and the host's of 60 s, were seen to fail without the mend.

**A wrong guess.** The first test of a slow welcome delayed all that the workers sent. Only four of seven operators were reachable at its end. Those workers were also 8 s from their own control nodes,
which they give up after 5 s, so they said that they were cut off and the bidder went round them. The test now delays only the bidder's links.

**One more limit was missed**, and an independent check found it: [a worker gave up its own dials](../783-a-worker-gave-up-its-own-dials.md).

**What remains.** A worker's link to its own control node has 5 s, and a fetch of another shard's state or fragments has 10 s to connect. A gateway waits 10 s for a caller's hello, which follows the handshake at once.
