# Five must receive in the last second

## The problem

P22 promises that a sheet counts if it leaves its client 1 s before the close. But only a gap of 2 s was a break, so a shorter fault could lose that sheet in two ways.

- A worker that stands still [notes no arrivals](4000-when-a-sheet-came.md#what-is-left). Any request after the close then makes its unread sheets late.
- A cut keeps the sheet out until TCP sends it again.

## Options

| option | verdict |
| --- | --- |
| Better times of arrival | A paused VM takes none, and a cut sheet has not arrived |
| A grace for the sheets of a worker that stood still | It admits sheets that were sent after the close, which is a last look |
| Lower `OUTAGE_AFTER` to 0.7 s | Every hiccup in 15 s would move a close, and so would slow disks |
| A short gap in the *quorum's* stretch | Faults that follow each other leave no common gap. It also cannot tell silence from a disk that is slow |
| **Count no operator that was silent just before the close** | Chosen |

An operator has *missed the close* if it was silent for 0.7 s, lag aside. The silence must have begun 250 ms before the close, and have ended at most twice its length, or 2 s, before it.
Such an operator no longer extends the quorum's stretch. The rest is the old machinery: witnesses, three reports, and the end of moves after three least times.

So the four rules against a last look stand. Doubt moves the close for everybody and admits no sheet. Only workers' observations count. Moves take three reports, and end. No share leaves before every shard is agreed.

No message changed. A worker of the last release never signs a report for such a silence, so with three of those up, the close stands as it did.
On real processes the freeze moved the close, and the bid counted, with three or four new workers among the last five. With one, the round ended and the bid was lost as before.

## What the model found

`last_second.rs` searches every pair of pauses and cuts of 0.2 to 2.5 s, from every tenth of the last 3 s. The first design lost sheets in five ways.

| run | change |
| --- | --- |
| A cut of 1.5 s that ends 1.4 s before the close. TCP's fourth resend is late | A silence counts for a while after its end. First that was its own length, but an observer's own pause hides a part of it, so it is twice that |
| A worker is refuted by a peer that then stands still itself | At the close, only denials from its last 250 ms let a witness seal. Older ones block a report for 3 s more |
| A cut of 0.7 s looks like 0.6 s to an observer that was paused | Heartbeats go at every tick in the last 2 s, where they did in the last 0.7 s. This narrows the run to less than the model's step, and does not end it |
| The first of three to wake is refuted by two cheaters and a peer that still waits for the other two | A worker denies nothing while one operator has missed the close and it waits for a fifth. The first limit for that, 0.7 s, was too long |
| A short cut at the observer splits a pause into two gaps of 0.6 s | The worker that stood still says so, by its `able_since` |

By reading we found that a new stretch can now follow the old at once, which would have kept the old one's `answered_since`. Two cheaters could then have had a report without any wait.

## The simulator

A paused process now times no arrivals. `World::interrupt` is a cut across which TCP resends, after a round trip and 200 ms, and then ever twice as late. The old cut loses frames for good, which no connection does.

`outages::last_second::long` has 7,200 runs. We ran 360 of them on a small machine, with 60 ms round trips, and no timely sheet was refused.

## The cost

Each row has the 24 lengths from 0.2 to 2.5 s.

| trouble | from, s | moves the close from a length of, s | by, s |
| --- | --- | --- | --- |
| all seven paused | −1.0 | 0.7 | 3.8 to 6.4 |
| | −2.0 | 0.6 | 2.8 to 4.9 |
| | −3.0 | 1.0 | 2.3 to 3.8 |
| three cut off, two down | −0.9 | 0.3 | 4.1 to 8.6 |
| | −1.9 | 0.3 | 3.1 to 7.1 |
| | −2.9 | 0.8 | 3.1 to 5.6 |
| three cut off, two cheaters | −0.1 | never | |
| | −1.1 | 0.3 | 3.9 to 8.3 |
| two paused or cut off, five others say that they are able | any of six | never | |

It used to take about 2 s. A cut of 0.3 s is enough because the second resend comes after 0.8 s.

With two operators dead or cheating, one honest stall of 0.7 s reopens the round for some seconds. Each worker sends each peer six or seven more heartbeats for each close.

On real processes, 30 rounds of 3 s ran on 8 cores at a load average of 15 to 45, beside the same on the last release. No close moved in either. Crowded VMs were not tried.

## What is left

- A frame that came over QUIC or through a sibling is still dated when it is read, so *lag* can make it late. To count that lag as silence would let overload move closes.
- A close that stands has three honest workers that timed the sheet. If they are so far behind that their sightings come after three denials, from two cheaters and a worker that stood still, it can still be lost. We have not staged that.
- The kernel finds a cut of 0.7 s only if something is in flight. Between workers that are so starved that they send nothing, its keep-alives take 2 s. The simulator finds every such cut.
- A sheet that takes over 0.3 s to arrive has less margin than the rule assumes.
- An outage that only bidders see moves nothing.
