# Quiet bidders

An agent that did nothing asked all seven operators for the calendar every second. In each round it took the whole listing from all
seven, and asked every shard for its own sheets. With 200,000 auctions listed, 100 idle agents had made the workers send 5 GB in 40 s.

## The calendar is pushed
A gateway sends its calendar with the welcome, and again whenever it changes. The bidder keeps each operator's last, and believes
three. Kept answers bring a danger that fresh ones did not have: two cheaters can side with what an honest operator said before its link
died, and so undo a new schedule. The bidder therefore looks for three alike among the most recent answers first.

A link that has died in silence pushes nothing, so the [prober](113-a-power-cut-that-nobody-hears.md) is still needed, and an agent
always waits for a result. Its one question in two seconds was then most of what was left. We weighed these, and built the last:

| | |
| --- | --- |
| a heartbeat from each gateway | Seven messages where a probe takes two |
| TCP keep-alive | The kernel would answer for nothing, but the simulator knows no such thing, so it would be untested |
| probe slowly whenever the scheduled close is far | Administrators can close a window early. With the bidder's own sheets left out of the rule, the test of that case fails |
| probe slowly only if the bidder also has no sheet in the round | Every 15 s, and at the full pace from 25 s before the close, in windows that close by hand, and while someone reads the agent's status |

So a bidder that has bid pays for the promise of 3 s as before, with about one small answer in two seconds. An idle one has a weaker
promise in one case, which the known limits state.

## A listing comes from one operator
The first design proved a listing against a certified Merkle root. But a root proves what is listed, not what was left out, so it would
need a tree sorted by each kind of interest, and a certificate for a listing that is still growing. We did not build it.

Instead the bidder asks all for the hash of the page that it wants, and one of those who agree for the page. The hash covers the
whole page, omissions included. Honest operators that are at different places in the log would have different hashes, so the bidder first
fixes a count, and asks about that prefix only. The count is itself a place to hide auctions: taken from the first three answers it
can be a cheater's, so it is the third highest of five or more. A listing only grows, so the bidder later asks only for the rest.
Up to 128 auctions that are wanted by number still come from all seven, in one round trip.

A bidder fetches ahead only what it could bid in, and a listing of more than one page only if it has bid lately. It does so up to a third
of a period after a close, by chance, since the operators are computing then.

## Own sheets, once
Only a round that was open when a process started can hold a sheet of an earlier process. Any quorum has an honest operator that gave a
receipt for a saved sheet, so the highest open round of a quorum bounds those rounds. The bidder asks in them, and never again. A cheater
who claims a far later round gains nothing once five others have answered. The worker still looks through the window's sheets, with no index.

## Before and after
Real processes, rounds of 600 s, one shard, 100 idle agents, far from the close. CPU is that of the seven workers. The machine's load
average was over 100, the old build was a release build and the new one was not, and each line is one run.

| | auctions | packets to all agents, a second | bytes, a second | CPU in ms a second, with agents | and without |
| --- | --- | --- | --- | --- | --- |
| d88db87 | 2,000 | 738 | 30,978 | 96 | 18 before, 21 after |
| now | 200,000 | 14.2 | 627 | 32.8 | 24.5 before, 33.0 after |
| now, again | 200,000 | 14.6 | 641 | 37.2 | 36.8 before |

The old cost is 0.76 ms a second for each agent. The new one is lost in the noise of an idle cluster. At the old price of 0.1 ms for
a packet it would be 0.015 ms. Connecting and getting ready took 4.6 MB for all 100 agents together, with 200,000 auctions listed.

These figures leave out the faster probes near the close, and the bidder's request for its results, which is repeated to every shard once a minute.

We took out five safeguards, and saw a test fail for each: the hash, the quorum for the count, the probes for a bidder with a sheet,
the prober's care of a subscription, and one round of asking for own sheets.
