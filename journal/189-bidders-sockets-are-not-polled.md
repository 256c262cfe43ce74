# Bidders' sockets are not polled

**The problem.** After [the needless wake-ups went](188-rest-when-idle.md), the workers' threads for links took 86 of the 107 ms that operators spent in a second
of a calm round, and woke 1,200 times in it. Each sheet wakes seven workers, and each bidder that has a sheet probes one operator every two seconds.

**The option.** A prototype put bidders' sockets behind a second I/O driver, whose thread looks once in each interval of the group commit. It
took a round from 110 CPU-seconds to 73. It is the only way that we know to get near half the cost with receipts as quick, and it is left out, for these reasons.
They come from reading the prototype. None was shown by a run.

- **It would help on loopback alone.** Elsewhere, links move to QUIC, whose datagrams do not pass through those sockets.
- **It reaches the wait for a result.** The next window is calm while bidders fetch the results of this one. The prototype kept the sockets awake for 3 s
  more, which is a guess, and a wrong guess adds 250 ms to each request and to each full send buffer.
- **A gateway serves its siblings' shards too.** The interval came from the worker's own desks, so a calm deployment here would delay the last bids of
  another that closes at a sibling.
- **A bidder who waits for each receipt** before it sends the next sheet would get four a second. Today it does not wait at all.
- **The simulator would not run it**, so the tests of the interval would pass whatever it did.

A version that is worth having would take its interval from the ledger's closes, sit where TCP and QUIC have both become frames, and have a twin in the simulator.

## Also left as they are
| | why |
| --- | --- |
| probes every 2 s from a bidder that has a sheet | they are how it learns of a silent power cut in time |
| a `Watch` repeated every 64 s | a worker that restarts behind another gateway forgets its watchers. Without the repeat, they would find out only after the close |
| pages of the book every 500 ms, and not every 2 s | a restarted operator learns from its peers' copies how long its book was |
| two threads for a control node's links, and not one | it checks signatures on the way from the close to a result, and the cost of doing so in turn was not measured |
| holding a small write back until its sync | disk threads take 5% of a calm round, and a write would report success before it was made |
