# A long record may never come over a crowded line (finding 266)

This bug is mended in the simulator, and the mend has not been tried on a real line. It is what the mend of [200](500-a-shared-slow-line.md) left.

**How it showed.** An independent tester audited a record of 7 MiB with real processes, behind one line of 0.5 Mbit/s that drops what its queue cannot hold. One copy needs two minutes.
Of seven runs four failed in 800 or 1,500 s, and the others took 679 to 1,083 s. At 1 Mbit/s it took 134 and 628 s, and at 4 Mbit/s 23 s. No answer was wrong. The simulator's line loses nothing.

**Cause.** The simulator shows two, and it is not proved that they are all.
- A source whose piece takes too long is given up with all its finished pieces. That piece keeps coming, beside the next source's.
- A piece of 1 MiB begins anew when its link is lost. The tester's auditors each lost 6 to 45 links. Which end gives them up is not known: it may be the 15 s of `ACKNOWLEDGEMENT_TIMEOUT`. Nor is it known whether they were on TCP or QUIC by then.

**What was tried.** A developer kept a source for as long as bytes of its frame were arriving. That mended the first test below.
But in the tester's script none of eight auditors, at 0.5 and 1 Mbit/s, had the record after 540 s, though up to 67 MB had moved. It was no better there, and may be worse, so it was undone.

**The mend.** A party now asks for a *span* of a piece's bytes. Spans start at 64 KiB, and then follow what the line brings in four seconds, from 16 KiB up to the whole piece. The timeout runs for each span, and a lost link loses only one.
The worker still reads the whole piece for each span, and charges for that. On a fast line a long record takes two more round trips. Workers fetch whole pieces from each other, as before.

**Tests.** `an_auditor_gives_up_no_source_whose_piece_is_still_arriving` and `an_auditor_on_a_line_that_crawls_and_loses_links_gets_a_record`, in `lab/tests/records`, failed before and pass now, with the same limits. The second breaks the links itself.
The first mend also passed a simulated test, so the tester's run on a real line should be repeated.
