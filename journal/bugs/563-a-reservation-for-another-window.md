# A reservation for another window kept an agent from appealing (finding 263)

**How it showed.** An independent tester ran two `stingy` cheaters beside one dead operator. An agent that had been paused through one rush, or had been given a bid for the next round, got no range for a bid 9 s before the close. No close moved, and the bid was lost. It was a hole in the mend of [187](487-cheaters-that-grant-nothing.md).

**Cause.** A process reserves for one window at a time in each shard, since two attempts would outbid each other. The attempt that had the turn could not end, and the one behind it never appealed.

**Mend.** An attempt that has waited half a second behind one that is asking appeals out of turn. No attempt of the same process outbids an appeal. It stays in line meanwhile, so whatever waits for reservations to end waits for it too. There is one attempt for each window.

**Test.** `a_reservation_that_never_ends_holds_up_no_other_windows_appeal` in `client` fails without the mend.

**Cost.** Such a bid waits half a second more. An attempt for a window that is over goes on appealing, once a second, until it gets its turn and a quorum grants.

**What remains.** A process that finds a sheet of its party above its range still waits for every attempt under way, also for one that cannot end. A developer later tried that in the simulator, with one operator silent, two that granted nothing, and no ruling.
The checked list of bids did not come in 20 s, after which an agent answers 503. It came once all answered again, after the close too. That breaks no promise: it takes three faulty operators, and the same three had the same effect by withholding the party's sheets.
