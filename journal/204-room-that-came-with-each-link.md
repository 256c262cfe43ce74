# Room that came with each link

An independent attack on the mends of journals 197 to 199 and 203 found two ways for one cheating operator to fill a node's memory. Both were limits on a link,
where the cheater chooses how many links there are. All figures are from loopback, in a debug build on a busy machine.

## The inbox of a mesh

Each link from a peer had its own room in the inbox, and a node kept at most four links from that peer. But frames stay in the inbox when their link ends, and a control
node gives a peer only an eighth of its time. So a cheater could send a link's room full of tiny frames, hang up, and call again.

| one cheater against a real control node | resident memory |
| --- | --- |
| before | 25 MiB at the start, and 1,739 MiB after 9 s, when we stopped it |
| now | at most 63 MiB in 21 s |

It could have done that to all six at once. Workers and the log use the same mesh. Our first attack used fewer and larger frames, which the node discarded as fast as they came, and showed nothing.

Dropping a link's frames when it ends would lose the last words of honest peers. Instead the room now belongs to the operator: one share for all the links that it dials, and one for ours.

## Operators' QUIC connections

Journal [198](198-an-inbox-for-each-link.md#memory) counted 75 MiB for a connection, and 16 connections for a key. That left out the connections that we dial, which had no limit at all.
An ended connection lingers for three round trips, the peer decides how long those seem, and it can make us dial again at once. Tests show the missing limits. We did not build a peer that reaches the bytes.

Only the last option was built.

| option | |
| --- | --- |
| Charge each operator for what its connections really hold | quinn does not say what it holds |
| Only the newest link of each kind keeps large windows | A worker has such a link for each shard, and a window that has been granted cannot be taken back |
| Start small, and grow when there is room | The inbox, the reassembly and quinn would all have to be resized while they run |
| **Windows by kind and direction, and a count from the memory** | A link that finds no room already stays on TCP, and moves when there is some |

Only the computation needs 8 MiB in flight, and only from the caller. Other links between operators now have 2 MiB, and the way back has 1 MiB. By the same count, the four connections of one shard
then hold 124 MiB at the worst. An operator may have an eighth of a worker's memory, which is one shard's links for each GiB, and never fewer than two shards'.

| what one cheater's connections can hold | before | now |
| --- | --- | --- |
| at a worker of 8 GiB | 1,200 MiB, and any number that we dialled | 992 MiB |
| at a worker of 2 GiB or less | the same | 248 MiB |
| at a control node | the same | 128 MiB |

The default still has eight shards on QUIC, as it had. The price is that a smaller worker with many shards leaves some links on TCP. We did not compare the wait before and after on a quiet machine.
`lane` with 400 auctions [in namespaces](187-loss-on-one-machine.md), 60 ms apart, with 1% lost and two operators dead, took 1.5 and 1.9 s from the close, and saved every bid.
The load was about 100 on 32 cores, and the first round's slowest receipts took over 10 s. We then ran one round of the old and the new build side by side, at a far lower load.
They took 1.24 and 1.20 s, with a p99 for receipts of 657 and 695 ms.

## What held

These were read with an attack in mind, and not run beyond their own tests.

- **Routes and inboxes.** Without a link's ticket nobody reaches its inbox, and a ticket lets no other key in. An endpoint's task ends with its last connection.
- **The double collect.** A cheater can lie about ticks only in its own report, which never counted as honest. A report from an ended incarnation loses its copy of the book, and so does not count.
- **A new schedule.** It raises the count of moves only from the first unsealed window on, and a worker follows the count even if the close stays as it was.
- **Results and listings.** What is still unpriced grows only with what five administrators list. The two refusals of journal 199 now have a test.

One thing costs time, and is not mended. A cheater that answers a request for a sealed book's sheets one sheet at a time makes us ask every peer again each time. Each peer's limit of 16 MiB a tick bounds that.
