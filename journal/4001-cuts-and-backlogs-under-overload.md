# Cuts and backlogs under overload

[Once lag counted as no outage](3020-lag-is-no-outage.md), two promises were narrowed. Both have their old words again.

The three changes below were finished in ce904186, after that release's protocol was frozen. They [came into the product later](bugs/5132-cuts-and-backlogs-under-lag.md).
With them, the tests of `intake`, the lab's of outages, hops, clocks, loads and spares, and the client's of failover and overload passed. A real kernel's cut was tested in `host` alone.

## A cut between workers that lag (P24)

Both ends' lag was taken off a gap between heartbeats, up to 10 s. Workers whose ticks took twice their time so excused every gap, and a cut of up to 12 s moved no close. Sheets that it had kept out were refused.

| option | verdict |
| --- | --- |
| Excuse only the sender's own longest silence, and time the heartbeats' arrivals | A cut within that silence meets no heartbeat, and stays unseen |
| Heartbeats from a thread | It needs a link of its own, and a reader that does not lag |
| **Ask the kernel** | Chosen. The peer's kernel acknowledges however late its process is |

A link to a counterpart sends a keep-alive after each second of silence. Near a close a thread looks at those links ten times a second. If two attempts in a row have had no answer, and nothing has for 2 s, the line is cut, and no lag excuses that gap.
A peer that merely does not read still answers the kernel's probes. The finding only takes an excuse away, so workers that do not lag decide as before.

A cheater can cut its own line, but it could always say that it is unable. Behind a proxy that ends TCP, and off Linux, the kernel sees no cut.

## Results that are three rounds late (P100)

No round closes before the third before it is stored. That wait counted as an outage from the start of the rush, although the shard takes bids all along. It now counts only if it outlasts the close.
With a bare quorum 640 times slower, results take about 53 s and round 3 closes at 60, so `no_close_moves_when_a_bare_quorum_is_starved` passes there.

**The promise still fails beyond that**, and `nor_when_its_results_are_three_rounds_late` is expected to fail. Under an overload that lasts, something has to give: the closes, the bids, or a bound on what is kept.
The log's knowing that older rounds are stored also decides when seeds are erased, what a checkpoint holds and when shards end. So a longer backlog would only move the limit.

## The peers' figure of what is owed

A worker went by the third least of its peers' figures, if that was less than its own. That is deleted. It helped only a worker with an empty disk, whose report is needed only if it is one of exactly three.

It also did harm. A witness's own figure cancels the error of its clock, since it adds what it has lost to the same close. With clocks 4 s fast and 4 s slow, three witnesses never agreed, and an outage of 4 s moved nothing. Now it does.
The two tests of witnesses that never agree have an outage of the whole rush instead.
