# A path that passed only QUIC's handshake stopped results (finding 89)

## How it showed
A filter passed the first packets of each QUIC connection and nothing after them. No round got a result, though TCP worked.

## The cause
A link moved once the handshake was over, and died when QUIC timed out. Nothing remembered that, so the next link moved again at once.
On a path that passes only small packets, QUIC need not even time out.

## The mend
Each end sends a *pulse* twice a second: a datagram that says how much it has written (`host::real::quic::pulse`). The path works while the stream advances, or while pulses say that nothing is outstanding.
That is one rule for paths that pass nothing, only small packets, only one direction, or stop later. Time spent waiting for the link's own reader does not count.

- An end moves only once something has come after the handshake. So the finding's filter costs a new link nothing.
- After 2.5 s of a stall, new links with that peer stay on TCP: for 30 s, and twice as long each time, up to an hour. That is before any user of a link gives it up and dials again.
  Both ends remember, since only the receiver may know. It goes by the peer's key, so a cheater can keep only its own links on TCP.
- After 5 s the link ends.

To go on over TCP within the same link would lose no time. But the sender would have to keep what QUIC has already delivered, and every user of a link copes with its end anyway.

## The tests
In `host/tests/quic.rs`: the four whose names end in `is_left_for_tcp`, and `a_stall_is_remembered_although_the_links_user_gives_up_first`.
`a_link_that_is_idle_or_is_not_read_stays_on_quic` is the control.

On real processes, with the kernel's filter set once the links had moved, the first round took 5 to 6 s and the next ones 1 s: with only handshakes passing, only packets of up to 1,100 bytes,
and nothing towards the listeners.

## What it cost
The protocol has a new datagram. An idle QUIC link sends two packets a second each way, and their acknowledgements, where it sent one in 5 s.
A pause or a partition of 5 s now ends a QUIC link, where it took 15 s, and links with that peer are then on TCP for 30 s or more.
A path that fails only after the first pulse loses its links, and 5 s, each time that QUIC is tried again.
