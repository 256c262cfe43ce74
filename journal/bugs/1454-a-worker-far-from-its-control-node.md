# A worker must be near its control node (finding 1454)

**How it showed.** A review of the documents and the journal listed it. No round ends if workers are many seconds from their own control nodes, and rounds take minutes if operators are over 5 s apart.

**Cause.** A worker gives up the link to its control node after a fixed 5 s (finding 292).

**Mend.** None has been tried yet.

**Test.** `a_round_ends_although_workers_are_far_from_their_control_nodes`, in `client`, is expected to fail.
A round trip of 1 s gives a result, and one of 12 s gives none in 400 s. Slow rounds among distant operators have no test.

**Mended later.** A call that has no answer in 5 s goes on beside the next, for up to a minute, and the wait for a link's first frame doubles up to 20 s. The test passes, but shows only the second, since the simulator's calls take no time.
