# An answer that waits for no dead worker

## The problem
A gateway now puts all its shards' results into one answer ([226](226-one-answer-from-each-operator.md)). If it waited for all of them, one dead worker would silence its operator. With hundreds of workers
some are always dead, at every operator, and no bidder would hear five signatures.

## The options
- **Pass on each report as it comes.** Nothing waits, but a carrier gets a frame from each shard again, and a shipper has to be told of each shard that has nothing.
- **Leave out the siblings whose links are down.** A machine that loses power closes no link, and a live worker may be fetching its record.
- **Send what is there once the reports pause.** Chosen. All of an operator's shards learn of the head at the same moment, so a pause means that the rest are in trouble. The pause is the one that receipts
  already use: 15 ms, and 4 ms more for each sibling, up to 115 ms. With one shard the first report is the last, and nothing waits.

An answer names the shards that it does not speak for. The bidder applies rule H5 to each shard by itself, and asks each operator again until it has spoken for all that are unsettled. A cheater gains nothing
by calling a shard absent, since it could always be silent. The timer decides only when a frame leaves.

## What we saw
In the simulator, with ten shards, one operator vanished once the window was agreed, and ten workers of different shards died at the other six. No operator was whole. The times are from the first signature on the head.

| | |
| --- | --- |
| the workers are killed | 23 of 24 bidders had read after 73 ms, and the last after 305 ms |
| the workers lose power | 23 of 24 had read after 56 ms, and the last after 15.4 s |

The bidder of 305 ms needed pages. One of an excerpt's three senders is honest, but here all three can be out of action. It first took 806 ms, since a bidder gave the senders 750 ms.
Small excerpts used to come from everybody, and asking for one in vain costs little. So the senders of those now have 250 ms.

The bidder of 15.4 s had lost four of its own six gateways, and no link told it so. Two operators cannot vouch for a shard, so it had to find other gateways first.

## Giving up a silent gateway
A connection gave up a gateway after three silences of 4 s. The roll call made it dial sooner, but only the same address, which helps after a restart and not while the machine is dark.
The roll call also ends once five gateways answer, and with dead workers those five need not speak for every shard.

- **Shorter silences.** Every waiting bidder would ask for signs of life more often, and would leave a gateway that is only busy.
- **A second link to each operator.** Twice the links and the answers, in every round, for a rare fault.
- **Let the results say when an operator is missed.** Chosen. A bidder that has the certified head, and half a second later lacks three words on some shard, takes the operators that have said nothing for unresponsive.
  Their connections dial the same gateway, and after a second a sibling as well. A gateway that is only slow takes the new link and says that it has two, and the bidder stays. That costs one handshake in 4 s.

In a test that cuts every bidder off from five of its gateways, the last has read within 2 s. With the second address but only the roll call to set it off, that took 4.7 s.

A cheater cannot bring this about, since it takes a true certificate and too few answers. The same second address serves the roll call, for a bidder that has no gateway left to show it the head.

## Repetitions
Once a window has closed, a bidder repeats its `Watch` every second until it has read. A gateway passed each on to every shard, so a long computation cost bidders times shards entries a second,
and up to 20 frames a second for each pair of siblings. Until some shard has reported, a repetition now goes to one shard, each in turn. If all have lost the watch, that one's report shows it.

## Memory
A gateway keeps 32 watches for a party, and four for one window. The oldest goes first, which also ends those that a dead shard never completes. It holds about 1 MiB for a watch before it sends what it has.
A shard keeps a party's four latest for each gateway. It opens no account for a party unless that party asks after the results are out, which it can do at will and so has to pay for.
