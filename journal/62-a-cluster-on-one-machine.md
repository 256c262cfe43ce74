# A cluster on one machine, its record, and its load

These were settled by reasoning and by tests, not by comparing measurements.

## Ports

Binding port 0 and passing the number on is a race, and a node that is killed and restarted needs its port back seconds
later. Lock files need a shared folder and go stale. So a run takes ports below the kernel's ephemeral range, and holds the
*UDP* port of the same number as its lock. Other runs respect it, and it goes with the process.

## No process left behind

A handler for Ctrl-C does not run on SIGKILL. A pipe that closes with the parent covers that, except for a node that has been
paused, which reads nothing. So there are three ties: the handler, the pipe, and on Linux a parent-death signal. That signal
follows the *thread* that started the child, so one long-lived thread starts them all. The test pauses a node and then kills
the parent.

## Figures of processes that are killed

CPU time comes from `wait4`, so it needs nothing from the node. Its peak memory is no use on Linux, where a child starts with
its parent's mark, and ours holds the whole workload; we read `VmHWM` twice a second and just before a kill. Bytes sent are
asked for over the pipe at the same moments. The number of AND gates is in the certified result, so it does not matter who died.

## Every byte of the record

A manifest of hashes would make any changed byte fail, and prove nothing, since a forger rewrites it. Instead all that the
record says hangs from signatures, and the folder has one spelling: `audit` parses it, verifies it, writes it out again in memory
and compares. That also covers the readable glosses beside each encoded line, and a hex digit in upper case. The log says which
windows must be there, so a missing one is found. The price is that a record is audited by the version that can compile its program.

## A load in slices

To check every result of 40 million bids, somebody must know all the bids of an auction and which of them were saved. If machines
split only the parties, no machine does, and they would have to exchange that. So they split parties and auctions alike, and each
checks its own. The operators see the same number of parties, sheets and bids, in every shard. What is lost is one giant: with 16
slices the busiest carrier is the busiest of 250, not of 4,000. With one slice the distribution is the generator's own.

The machines need no channel of their own. Each lists its auctions once its bidders are connected, and slice 0 sets the clock
when the log shows them all.
