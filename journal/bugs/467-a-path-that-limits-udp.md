# QUIC crept on a path that limits the rate of UDP (finding 167)

## How it showed
A path passed 500 UDP packets a second, and TCP without a limit. A link moved to QUIC and stayed there, at about 600 kB a second, where TCP would have carried its 48 MiB in a moment.
An independent attack on the mend of [89](389-a-path-that-passes-only-handshakes.md) found it.

## The cause
A link left QUIC only if its stream stalled, and this one kept advancing.

## The mend
No figure of QUIC's own tells such a path from one that is slow or lossy for all traffic, and on a lossy one TCP would be worse. So the link measures TCP (`host::real::quic::trial`).

If for 5 s every pulse shows the stream 64 KiB behind, and it carries less than 32 MiB without waiting for its reader, the receiver asks for as many bytes of *filler* on the link's idle TCP connection.
If all of it comes within 2 s while the stream creeps on, the link ends, and the peer's links stay on TCP as after a stall. Otherwise the next trial waits for 10 s, and twice as long each time, up to ten minutes.

A sender gives no more filler than its stream has had, and a receiver ends the link at any that it has not asked for.

## The tests
`a_path_that_limits_the_rate_of_udp_is_left_for_tcp` in `host/tests/quic.rs`. The control is `a_path_that_is_no_faster_for_tcp_keeps_its_link`. Both use a relay, and the mend has not been tried on a kernel's limiter.

## What it cost
A pulse has a second number. On a path that is slow for both, filler shares it for about 2 s in each trial, and for as long as the kernel's buffer takes to drain. A cheater can double the bytes that it is sent over QUIC.
A limited path loses 7 s and its link each time that QUIC is tried again. A limit above 6.4 MiB a second is not noticed, nor is one that only delays bursts of less than 5 s.
