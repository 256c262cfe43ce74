# 365. One lot that no reply could hold (finding 65)

## How it showed
While one honest control node was down, two cheaters voted to notarize and not to finalize. After 5 s they let 70 MiB of blocks become final together. A reply to an
administrator holds 64 MiB, so nobody could read the log again, and nothing could be listed, admitted or audited.

## Cause
Nothing bounded the blocks above the last final one, and a lot was one item in a journal, in a reply and in a read from the disk.

## Mend
- Rubbish is [paid for](363-the-logs-bytes-were-free.md). And once the blocks that a node has backed above its tip weigh 8 MiB, it backs only empty ones. It counts its own
  votes and not a block's ancestors, so it cannot count too little for lack of an ancestor, and forks count too.
- A proposal that got no vote of ours is not written to the disk, and is forgotten after eight views.
- Empty blocks must stay allowed, so a lot can still be of any length. The archive keeps a lot that is longer than a frame as a head and pieces of 2 MiB. Peers and
  administrators (`Request::LogPiece`) get the head, check its certificate, and fetch the pieces from there down. So a reader never holds a block that no quorum has signed for.
- An administrator now asks each operator at its own pace. Before, the first useful reply began the next page, so a quick cheater could hand out one lot for each round trip.
  `admin` commands no longer keep the blocks that they have read.

## Tests
- `lab/tests/log/long_lot.rs`: the demonstration, and a lot of twelve true motions that the administrator and a node that was away read in pieces.
- `what_waits_to_become_final_is_bounded_and_the_rest_follows` in `consensus`.
- `consensus::archive`: a lot of 120,000 empty blocks, and a crash between the pieces and their head.

## What it cost
The archive has a new kind of journal, and the administrator's link a new request. A long lot costs a sync for each piece.
