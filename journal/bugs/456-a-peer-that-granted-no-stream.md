# A QUIC peer that granted no stream (finding 156)

**How it showed.** By reading. A link that moved to QUIC waited for its stream before it began to take the peer's datagrams. A cheater that granted none could so pile them up, by one count to 89 MiB on a side that is reckoned at 67.
That figure was not measured.

**Cause.** Opening the stream was the one wait during which nobody took datagrams.

**Mend.** There is no such wait any more. An honest peer grants the stream in its handshake, and a connection without one is closed.

**Test.** `a_peer_that_grants_no_stream_is_not_waited_for` in `host`.

**Cost.** None.
