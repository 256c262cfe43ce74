# Results in pages

A bidder's results for a shard came as one frame, and a client drops a link whose frame is over 64 MiB. An independent attack had
three carriers fill their slots in `tender`, within their quotas. An honest carrier in the same auctions then never got that
round's results, nor any later ones, since it reads in order.

We looked at every reply to a client:

| reply | who decides its size | now |
| --- | --- | --- |
| results | other bidders | pages of 1 MiB |
| a single auction's result | other bidders | pieces of 1 MiB |
| the bidder's own sheets | the bidder, within its quota | pages, in the order of the sheets' hashes |
| a round's listing | the administrators | pages of a length that follows from the program |
| a record, the log | | they were in pieces already |
| a table of contents | the administrators: at most 15 bytes for each auction of a shard | one frame, as before |

## No more round trips
The wait from the close to the result is the figure that matters most, so the obvious design was out: "here is a page, ask for
the next" costs a round trip for each megabyte. Sending all pages unasked would overflow the gateway's queue of 8 MiB. A list of
hashes of the pieces would let any operator serve any piece, but each operator would have to encode and hash every bidder's
results at the moment of publication. None of these was built.

Small results come unasked in one frame, exactly as before. For large ones the operators already sent a table of contents, and
it now gives each result's size. The bidder takes an entry once three operators give it alike. It then knows the true sizes, cuts
the pages itself, and asks each operator that has answered for six at a time. With three answers that is 18 MiB in the first round
trip, where one request to one operator was before. Each page has its own Merkle proof. A result that is larger than a page comes in
pieces from one operator and is checked whole, and the agreed size bounds what a cheater can make the bidder hold.

This also simplified the rule for what is complete. An answer used to count only once all that it listed had been fetched. Now the
tables of contents are voted on first, and an auction that a cheater makes up is never asked for.

The price is that a bidder now uses all who answered, so a cheater among them that withholds its pages always costs 750 ms,
where before it had to be picked.

## What was checked
Four tests give the client a frame limit of 3 MiB, to keep them cheap. All four hung before the change. The attack itself, on real
processes with 1.5 million bids from three carriers, now leaves the honest one with all 2,000 results in 3 s, and its agent goes on to the next round.

From the close to the result at `--rtt-ms 60`, with 1,000 auctions, in alternating runs. The machine's load average was over 100, and the two
builds differ in other changes too, so this shows no more than that nothing got much slower.

| | before | after |
| --- | --- | --- |
| `lane` | 3.3, 3.2, 3.2 s | 3.6, 2.7, 2.9 s |
| `tender` | 8.4, 4.3, 2.3 s | 4.5, 2.7, 1.6 s |
