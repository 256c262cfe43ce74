# A long record may never come over a crowded line (finding 266)

This bug is open. It is what the mend of [200](500-a-shared-slow-line.md) left.

**How it showed.** An independent tester audited a record of 7 MiB with real processes, behind one line of 0.5 Mbit/s that drops what its queue cannot hold. One copy needs two minutes.
Of seven runs four failed in 800 or 1,500 s, and the others took 679 to 1,083 s. At 1 Mbit/s it took 134 and 628 s, and at 4 Mbit/s 23 s. No answer was wrong. The simulator's line loses nothing.

**Cause.** The simulator shows two, and it is not proved that they are all.
- A source whose piece takes too long is given up with all its finished pieces. That piece keeps coming, beside the next source's.
- A piece of 1 MiB begins anew when its link is lost. The tester's auditors each lost 6 to 45 links. Which end gives them up is not known: it may be the 15 s of `ACKNOWLEDGEMENT_TIMEOUT`. Nor is it known whether they were on TCP or QUIC by then.

**What was tried.** A developer kept a source for as long as bytes of its frame were arriving. That mended the first test below.
But in the tester's script none of eight auditors, at 0.5 and 1 Mbit/s, had the record after 540 s, though up to 67 MB had moved. It was no better there, and may be worse, so it was undone.

**What is left to try.** Pieces so small that a lost link costs little, or a piece that goes on from an offset. Both change the protocol. There was no time for either.

**Tests.** `an_auditor_gives_up_no_source_whose_piece_is_still_arriving` and `an_auditor_on_a_line_that_crawls_and_loses_links_gets_a_record`, in `lab/tests/records`, are expected to fail. The second breaks the links itself.
