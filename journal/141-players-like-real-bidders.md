# Players that behave like real bidders

`run` and `load` used the same client as the agent, but none of the agent's routine between rounds, so our figures left that cost out. The
routine is now the client's own (`Client::stay_ready`), and players run it whenever rounds close by the clock.

Moving it showed that asking for one's own sheets held the lock that signing needs. A slow operator would then have held up a player's bids. The
lock is now released meanwhile. Our first version of that logged sheets as recovered which the process had itself signed while it was asking.

## More parties than open files
Each party takes seven links and up to three journals, so `run` failed with "Too many open files" at 6,400 parties.

| | |
| --- | --- |
| several player processes | Right for a limit of 20,000, and **not built**. It does not help at 1,024, where a worker cannot hold 13,000 links either |
| many parties on one link | The link's key is the party, so it would be another protocol than real bidders use |
| the less busy take turns | Built. A party starts its client from its own disk, does one thing, and stops. It works at any limit |

A turn is never spent waiting for a close, or the waiters would keep the bidders out. Such parties come for their results once the first party has them.

With 13,000 parties, 13,000 auctions and 80,370 bids on 71,013 sheets, on a machine with a load average between 100 and 280:

| limit | pace | saved | whole run | operators' CPU |
| --- | --- | --- | --- | --- |
| 1,024 | full speed | all, and the results are the oracle's | 223 s | 232 s |
| 20,000 | `--window 150` | 64,615 | 230 s | 328 s |

The second is a failure of the player: that rush needs several thousand turns a second, each with seven handshakes, and the late bids were refused.
The process also ran out of files for a moment, which the disk waited out. In both, the last party had its result 44 to 64 s after the close. So turns
serve to check a large sparse market, and not to time it.

## Carriers that bid across the whole market
In `load`, a slice's carriers bid only in its own auctions. That let each slice check its results alone, and made fewer sheets than a real market would.

If every slice generated the whole market, or evaluated every auction that its carriers bid in, each would do all the work. Instead the bids of one slice's
parties in one slice's auctions are a block with its own seed. A slice generates its row of blocks to send, and its column to evaluate. It does not hear other slices'
private outputs, so each adds up hashes of what it heard, by the slice of the auction, and `merge` compares the sums. Reports also name the rows that were not saved,
and `merge` evaluates the affected slices again. An auction's wait is the longest over all slices.

The price is that a wrong result is now traced only to a run of auctions, and only at the merge. We have run this with two small slices, and not at scale.
