# Region on one machine

## The slow first seconds were a storm of questions
[Earlier](920-a-load-generator-to-believe.md), receipts took 4 to 6 s in a window's first 12 s, and we had guessed at reservations. We counted the gateway's requests by kind.

The player started `stay_ready` for all 10,000 clients in the same millisecond, 3 s before the window. Each asks all seven operators a dozen questions. Once answers took 250 ms, every question was repeated to all seven,
appeals began, and probes replaced live links. On a crowded machine that made 18 million TCP segments, receipts of 16 s and 54,000 unsaved bids. With the machine nearly to itself the same build got by: 2.1 s and 0.37 s.

Two things changed. Clients [follow the time that answers really take](955-reconnecting-without-a-storm.md). And a large crowd now starts over 8 s, asks for later rounds over 2 s, posts throughout the window, and rests for 2 s after its results.
The player's change by itself, in one run each: the operators' processor time fell from 389 to 344 s, and the first 3 s' receipts from 662 to 209 ms (p99). The second of those runs lost its cores in the rush, and took 2.5 s and 0.53 s.

## Where the processor time goes
The profile is flat. A third goes before the window opens: handshakes, first questions and output keys. Of the rest, the kernel has 30%, and no function of ours has 3%.
With no bids at all, five operators took 131 s, of which 34 were probes in the last 30 s. Huge pages had been tried before, and were not again.

## A rush that is too dense for one worker
With 60% of the sheets in the last 3 s, 26,000 come each second, and one worker takes about 20,000. Parties take turns, so those that missed were the brokers': 8% of the sheets, and 40% of the bids.
The intake's one task is about 40% of the light threads' time, and checks are 40% of that. To move those to other threads would need cores that a small machine lacks, so we left it: such a market needs a second shard.
