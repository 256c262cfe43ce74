# A one-way cut at the close loses timely bids (open)

**Found** by an independent test of [the rule of the last second](../5130-five-must-receive-in-the-last-second.md), on real processes. It breaks P22, P24 and O1.

**How it showed.** Three honest operators received nothing for 1.0, 1.9 or 4.1 s at the close, while their own packets got out. Two others dropped the bidders' packets, as cheaters may. Bids that left 1.06 to 1.5 s before the close got 409 `refused`, and the close stood.

That was so in 4 runs of 4, and in 2 of 2 on the last release. With the cut both ways the close moved and every bid counted, in 2 of 2. The cores were crowded, and it has not been repeated on idle ones.

**Cause**, by reading. `Touch::note_able` counts a peer whose heartbeats arrive, even if their `echo` is stale or they say `OutOfTouch`. `note_cut` only takes away the excuse of lag. So the two honest operators that hear see no outage, and with the cheaters they refute the three. The sheet has only two sightings. The model's cuts all go both ways.

On real processes it seems to need links that an earlier loss has moved to QUIC, which goes on sending without acknowledgements. As a cluster's first fault, such a cut moved the close, in one run. The transport was not confirmed.

**Proposed mend**, not tried. Count a peer as able only up to the last of our heartbeats that it has echoed, less a round trip. Give the model one-way cuts first, and check that lag and long round trips still move no close.

**Test.** `broken_rush::so_it_does_if_the_three_are_still_heard` in `intake` is expected to fail. The test before it cuts both ways, and passes.
