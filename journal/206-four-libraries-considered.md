# Four libraries considered

Four parts of the runtime were written by hand although a library exists for each. Code of our own is code that nobody else tests, so each part needs a reason
to stay. One was replaced and three were kept. Only one of the three was measured.

## Replaced: the metrics' text, by `prometheus-client`
Commonware already brings this library in. It now writes the headings, the escapes and the numbers. We implement its `Collector` and do not use its `Family`,
because a page is made from one reading of the status, and a `Family` would list its samples in a hash map's order. The file did not get shorter: it
grew by about 85 lines, not counting its new test. What we gain is that the format's rules are no longer ours to keep.

Samples keep their names and labels. The library writes OpenMetrics, so a counter's `TYPE` line lacks `_total`, a whole number in a real-valued metric ends in
`.0`, and the page ends in `# EOF`. The response names that media type, since Prometheus picks its parser by it. A test pins the text, and the runbook's drill
reads it from running nodes. No Prometheus server has read the new page.

## Kept: `RangeProof`, and not `bao`
Both prove that a part of a string belongs to its plain BLAKE3 hash, so `bao` could replace the 127 lines of `mpc-core/src/range_proof.rs`. We timed the proof
of 64 bytes out of 16 MiB, in a release build, as the best of nine runs on a very busy machine:

| | time |
| --- | --- |
| the plain hash, for comparison | 2.5 ms |
| `RangeProof::new` | 2.5 ms |
| `bao` 0.13.1: the outboard tree, and then a slice of it | 175 ms |

`bao` builds the whole tree, while ours hashes each subtree that the part does not touch in one call. An accuser makes this proof while a window waits, and a
cheater can force that to happen, so the time would count towards the wait with faulty operators. Checking a proof was not timed.

## Kept: the block store, and not Commonware's `marshal`
`marshal` would replace `chain`, `archive` and `pending_blocks` in `consensus`. [Entry 41](41-three-flushes.md#why-not-marshal) gives the reasons, and we did not
read the library again. The one that decides is about safety: a restarted node follows the log without running an engine, so it cannot sign by mistake. Since
then the log has gained consensus epochs, whose last block is stored with its descendants as proof, and that would have to be rebuilt on `marshal`. A comparison
would take that whole port, so **nothing was measured**.

## Kept: our stream over rustls, and not that of `tokio-rustls`
`tokio-rustls` does the handshake. Its stream would replace the part of `host/src/real/stream.rs` that moves bytes between the socket and the session, but not
the framing or the move to QUIC. Ours reads and writes the socket in large pieces through one buffer for each thread, so that an idle link holds no buffer of
ours ([entry 70](70-one-host.md)). **The two have still not been measured against each other.** Links between machines now move to QUIC, so this is the weakest
of the three cases. Whoever takes it up should compare the CPU time for a gigabyte, and the memory of 640 idle links.

## What only tests need in `consensus`
The crate has no switch that makes it lie, and its helpers for tests are under `cfg(test)`. It exports `Message`, `Channel` and `Heartbeat` so that the lab can
forge traffic. These are the product's own wire types, so a feature would remove no code, and we added none.
