# Less work before the close

## The problem

In a later round of Tidewater, each tick with a new sheet woke three tasks on two pools of threads, made a page, and looked at all 2,000 auctions. Each sixteenth more bids cost a dry run, although the stock already had
what the last round took. Each flush went to the disk's thread twice: once for the pages, and once for the header.

## What we did
- **A window starts from what the last one really took**, which its positions in the stock give exactly. Far from the close it is rehearsed only once it has more bids than that one, and then at each quarter more,
  which is the margin that is made anyway. Near the close a smaller window is rehearsed at each half more, since it may need other templates.
- **Bids gather before they are cut up**, for a sixteenth of the time that is left, and 5 s at most. To hold back the shard's own stream by its size, as the others are, would have needed no timer. But it would have woken
  the first task as often as before, and hidden an eighth of a small round from the forecast.
- **The table counts its lines** as they come.
- **A flush is one list of steps** for the disk's thread. The library's own steps are listed and not guessed, so their order stays its own.
- **A shard that opens again makes triples again.** Its lifecycle was never told that it had.

These are CPU-seconds of seven workers, from `perf`, in the second of two rounds of 200 s. There was one run of each, half an hour apart, on a busy machine. The circuits changed between them too, and the later one
gathered bids only until 30 s before the close. The first three changes were not timed apart.

| | before | after |
| --- | --- | --- |
| heavy threads, in each calm 15 s | 0.28 to 0.48 | 0.05 to 0.08 |
| the disk's threads, in the round (with the [shorter journal](815-a-sighting-is-kept-once.md)) | 4.0 | 2.2 |

The workers whose logs we sampled made no product late, in either round.

## The close

With 140,000 sheets, seals, acks and the agreed set took each intake 64 ms before, and 37 with the new index (one run each). A book is now also hashed once and not twice, and without a copy. That gain was lost in the noise.

## Triples beyond need

Each of those rounds used about 263 million products. The first made 572 million, and the second 720. The second builds the reserve for a burst, which is made once for each set of seeds and circuits, and what a round leaves stays in stock.
So **a second round overstates what later ones cost**. We left the reserve alone: a smaller one would slow a burst's results, and to make it in the first round would only move the cost out of sight.
