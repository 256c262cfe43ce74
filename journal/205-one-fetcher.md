# One fetcher

Five routines fetched data that proves itself from one operator after another, and each had a loop of its own. A reader had to check five times that a silent
or lying source cannot stop a fetch. Only whole clusters tested those loops.

| routine | what it fetches | its policy was |
| --- | --- | --- |
| `client::record` | a shard's record, for an audit | one operator at a time, with a timeout that doubles |
| `worker::shard::state_sync` | a shard's record, for a worker that is behind | one at a time, the shortest offer first, with a timeout that grows |
| `client::listing` | a page of a round's auctions | hedged, among those who gave the agreed hash |
| `worker::shard::carry_transfer` | another shard's persistent state | hedged, with a loop of retries for each operator |
| `client::download` | the pages of large results | many pages shared out, with t + 1 operators always busy |

## The choice

| option | |
| --- | --- |
| Always hedge | A record may take gigabytes, and we would hold a copy for each source |
| Never hedge | A bidder's listing and a window's carry would wait a whole timeout for each silent operator |
| Take a fixed list of sources | `listing` and `state_sync` learn their sources while they fetch |
| **One loop, in which hedging is a setting and the caller chooses each source** | Built, as `host::Fetcher` |

The first four turned out to be one loop. It asks a source, and asks the next when that one fails or, if it hedges, is slow. When nobody is left it pauses and
begins another lap. Each caller keeps what only it can know: whom to ask, how to check, and what one attempt may cost in bytes and in time. Those bounds have
not changed. The code is not shorter than it was, but the loop is now tested by itself, in virtual time (`simulator/tests/fetcher.rs`).

## What behaves differently

- A carry's reader turns to the next operator as soon as one fails. It used to wait for that operator's turn, which came every 250 ms.
- It asks a failed operator again after the lap and a pause of 500 ms. It used to do so 500 ms after the failure.
- A bidder gives the sources of a false page another turn after a pause, even while some other source stalls. It used to wait until every attempt had ended.
  A source whose hash arrives during that pause waits for its end, but by then t + 1 have been asked, and so an honest one.

We measured no waits for this change.

## Why `download` is another job

The fetcher gets one thing from as few operators as it can. `download` gets many things from as many operators as it can, and its decisions span the pages: it
gives each to the least busy operator, sends for pages that nobody has been asked for before any copies, and keeps t + 1 operators busy so that no timer is on
the way to a result. With a fetcher for each page, a cheater that holds back the last page would cost a hedge of 750 ms, in the wait that matters most. Putting those
rules into the fetcher would burden the other four with a scheduler that they do not use. So `download` stays.

## What we saw and left

`client::record` has a timeout for each piece, and none for the whole. A cheater that sends each false piece just in time can keep an auditor for 4,096 pieces,
which is over half an hour. It delays no bid and no result. This comes from reading the code, and we did not build that cheater.
