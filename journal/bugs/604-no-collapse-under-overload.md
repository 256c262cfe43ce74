# Overload passed for an outage (findings 304 to 306)

## The problem

Seven workers on two cores kept up with 3,000 sheets a second. At 4,000 they saved almost none, and the close moved. After a cut, open appeals once kept a round suspended for 190 s.

## Making it repeatable

The simulator already charged virtual time for signatures, hashes and lookups. `Machine::slow_down` multiplies that price, so a load that a test can afford is too much: at 20 times, a worker takes about 1,550
sheets a second. Sixty parties then amend a bid for the last 6 s before the close, each time in a new sheet. At 500 and 1,000 sheets a second all were saved, and no sighting was asked for.

**Every figure below is from the simulator, for one seed.** Its prices leave out sockets, wake-ups and encoding. Real processes are at the end.

Each row adds to the one above it, but for those marked *instead* and *dropped*. "Ids" counts the sheets named in sightings and in requests for them, for which one pass needs 42 a sheet.

| | saved of 12,052 | ids | saved of 24,052 | ids | closes |
| --- | --- | --- | --- | --- | --- |
| before | 5,170 | 4.4 M | all, 18 s late | 7.5 M | all seven suspended; three moves at the higher load |
| lanes in the driver's queue | 2,740 | 3.8 M | 1,917 | 3.9 M | no move |
| backoff, and asking only those who owe a sighting | 4,106 | 3.5 M | 1,949 | 3.8 M | no move |
| *instead* of the next: checked batches get one share, not four | 5,177 | 2.5 M | 4,997 | 2.4 M | no move |
| no new batch while three peers' messages wait | **10,118** | 0.6 M | **9,673** | 0.55 M | no move |
| *dropped*: the first request waits for a heartbeat's round trip | 10,040 | 0.57 M | 9,721 | 0.55 M | no move |

## What we learnt

- **Priorities alone made it worse.** They end the false outage, and with it the extra time that had hidden the collapse.
- **Backoff was not the cure**, although the storm of repeats was the visible symptom. The driver took checked batches ahead of everything, and each batch makes work for six peers. So workers went on starting sheets that
  they had no time to finish. The repeats were a consequence.
- **Shares cannot balance that.** The right share depends on what a batch costs beside a sighting. One share was better here, but lets two peers that flood take two thirds of the driver. Waiting for three peers needs
  no price, and two cheaters cannot bring it about.
- **Sightings are still signed anew when they are asked for.** We had meant to keep the signed groups. But after a cut those may hold one sheet each, so 1,024 sheets could cost the asker 1,024 checks where it now makes 16.
- **Answers to appeals are kept**, since seven operators ask the same question.
- **The last verdicts took over a minute.** The window was stored, and the driver ended with sheets still waiting for their check. A client resends those, but takes the answer to its first for headway, and puts off the rest
  again: about three sheets for each party every 5 s. The driver now answers its backlog at the agreement, with no check, and the last verdict comes 2 s after the close. The client's rule is unchanged.
- **A test caught backoff's price.** After 2 s of loss, a resent sheet waited for a long pause. A resend now shortens it, and no pause is over half of the time to the close.

## Appeals

An open appeal was repeated every 300 ms, and the oldest kept a worker out of touch until five granted it, even if its bidder had long had its range. In 30 s a worker now asks 17 times, not 100, and five of those are in the 2 s
after which an appeal shows an outage. One that its party has not repeated for 5 s is forgotten. By then it has broken the rush, so the close moves all the same, once.

Dropping every appeal at some age would have been simpler. But a bidder that still waits would then lose its claim to more time.

A peer's notes had one allowance, so fetched sheets or repeated appeals could have its heartbeats dropped. It now has three. That part is argued, and the load above does not reach any of them.

## On real processes

[The figures](../1192-earlier-figures.md#overload) are for all these changes together, with the merge that they were built on. At 4,000 sheets a second, where 5a4d5fe7 saved 0 to 401 a second and gave no result, the workers
now save 1,972 to 2,584, and results come in 2.5 s. But they do not keep their full speed, as they did in the simulator: at 8,000 they save 1,267 to 1,770, and at 20,000 only 192 to 566.

The simulator charges nothing for sockets and decoding. So our guess is that gateways spend the two cores on reading sheets that will never be taken, and then on their repeats, of which there were 4.6 to 7.4 million
at 20,000. It has not been profiled. If it is right, the cure is not to read what cannot be taken, and to send a sheet once on a link.

## Not done

In some runs one or two workers still suspended themselves at the close, and then sealed with no move.

Heartbeats still share a link with fetched sheets. Workers give no credit to bidders, so sheets wait in the order of the parties' turns, and a small party is late only if its own turn is. Admission does not yet bound a rate.
