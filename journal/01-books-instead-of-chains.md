# Books instead of signed chains

## The problem

A saved bid must be in the agreed set, even if the operators that gave its receipts lose their disks one
after another. The starting design has each operator keep a hash chain of signed group commits. Peers copy
the chains, a restarted operator recovers other operators' chains whole, under their authors' signatures, and
a seal signs the tips of all of them. Two hostile reviews had found most of their holes in that part.

Writing down the state that it needs showed why. A cheater can fork its chain without limit, so the copies
form a forest. A seal names a set of tips in that forest, and each tip's ancestry has a quota of its own. An
honest operator that has recovered carries a cheater's forks in its own seal.

## Options

Only the third was built. The choice is about what has to be argued, and the sizes below are arithmetic.

1. **Chains, as designed.** Provenance is kept, so each chain's quota can be checked exactly.
2. **No copying before the close.** A seal carries its list. Simplest, but the close then has to move and
   sync six lists: 4 MB for a normal round, 77 MB when each bid is a sheet. That is on the path that matters
   most.
3. **One book for each life.** An operator keeps one append-only list of sheet ids. Recovery appends the
   peers' sheets to it. A seal is a length and a hash. Pages of the list travel unsigned, because sheets
   carry their own signatures and a copy only ever matters by matching a seal's hash.

The third also removed three things that we had expected to need:

- **No sync at the close.** The design durably marks "I have sealed". But every restart is a new life in the
  log, and a seal is either ordered before that, where the new life sees it, or refused. So the mark says
  nothing that the log does not.
- **No crash vectors on holds.** The log checks that each holder's life is current at the point where the seal
  is ordered. Receipts still carry them, since a bidder gathers those outside the log.
- **No signatures between peers** but the holds.

## What it costs

Provenance. A book cannot say whose receipts its sheets had, so peers can only check that one party's sheets
fill at most 7 quotas. If a party signs more than 7 quotas of sheets for one shard, *and* a cheating operator
spreads them, *and* an honest operator recovers its disk during that window, then that party's own saved
sheet can be crowded out of the recovered book. Nobody else's can, and nothing is released before the set is
fixed, so the party gains no more than by withdrawing. That was [mended later](114-no-quota-loses-a-saved-sheet.md).

## Wrong guesses

- A hold first signed only the book's length and hash. A second cheater could then put the same holds under a
  seal of its own, while the holders had the list filed under the first, and dropped it when that one
  restarted. The log would have had a seal that nobody could open. A hold now names the author and its life.
- The mark that says "this disk is whole" was first going to be for each window. With two operators dead for
  good, a worker that crashed just as a window opened would have had no mark for it, and would have waited for
  five peers for ever. The mark is for the shard.
- If three workers lose power before any has written that mark, each waits for five whole peers and there are
  four. So an operator also goes on once *all* six have answered: waiting can then bring nothing more.
