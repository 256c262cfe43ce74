# A replaced worker that ran on kept its successor off QUIC (finding 273)

**How it showed.** An independent tester replaced a machine that had lost its address but could still call out. Its rule had four shards, which is all the QUIC that 8 GiB gives. The successor's links stayed on TCP in 2 runs of 2. Most moved within 20 s once the old machine was switched off. With one bidder, results took 0.6 s either way; [253](553-finished-rules-kept-their-quic-connections.md) measured what TCP costs under load.

**Cause.** QUIC's places are counted by the peer's key, and the old worker kept its links for good.

**Mend.** A worker asks its counterparts for a sign of life every 2 s, and the answers go to the shard's present address. So a replaced worker gets none. If fewer than three have answered for about 25 s, it does as a finished shard does:
it drops its links for the computation, and dials the others as a kind that stays on TCP. It takes up the usual links as soon as three answer.

The peers do not end the old links themselves. A successor dials before the log has ordered its incarnation, so they could not tell its links from the old ones without a new greeting, and the old worker would dial again.

**Cost.** A successor can still be on TCP for those 25 s, and for as long as the old connections linger. After an outage of that length, a worker computes only once its next question has been answered and it has dialled again. That is up to 2 s and two handshakes later.

**Tests.** In `worker`, `a_replaced_worker_that_runs_on_gives_up_the_links_that_take_quic` fails without the mend. It runs a real worker on the old machine, and replaces a test that held a bare link and expected the peer to end it.
An independent review found it 10 s looser than that test, to fit a wait of 40 s. The wait was shortened, and the limit is 30 s again.
`one_that_was_only_cut_off_for_as_long_computes_again` passes with and without it. The simulator has no QUIC, so they show the kinds of link and not the transport.
The tester's case was run once with the mend, and the successor had QUIC to all six while the old machine ran on.
