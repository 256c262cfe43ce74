# A network that is measured

## The problem
`admin deploy` compiled for round trips of 1 ms unless it was told otherwise, and the runbook never said to tell it. The lab filled the option in,
so no benchmark saw what a deployment by the book got: at 931b3e5, 92 exchanges for `lane` in place of 22. The declared network picks mechanisms, and is in the hash that every sheet signs.

## The options
| | why not |
| --- | --- |
| make the options compulsory | A wrong figure still passes, and every trial on one machine has to give one |
| `deploy` compiles for what it measures | Five administrators measure five figures, and so approve five hashes. Rounding only makes that rarer |
| agree on a figure in the log | A new entry, and cheaters get a say in a program's hash |
| control nodes decline the motion | An honest operator that is far from the rest could never approve, and a passing delay would veto a deployment |
| **the command refuses, and says what to pass** | Chosen. The measurement is advice, and never an input to the hash |

None of the others was built.

The figure is one that the log had already: the round trip to the slowest of the nearest quorum, with the least of four samples for each peer
([133](133-how-long-to-wait-for-a-leader.md)). Two slow operators cannot raise it. A command that speaks for several operators takes their median. If the figure seems too long it looks
for 2.5 s more, since a busy machine must not fail a trial on loopback. *Far* is a factor of two and 10 ms, so a declared 60 ms suits measurements from 25 to 130.

`run --cluster` and a load of one slice have nobody to agree with, and take the measured figure. Slices of a larger load each compile the program, so they refuse as `deploy` does.

Bandwidth is not measured: that would mean flooding the links of a running exchange. But its default of 10 Gbit/s was a second silent mistake, since it turns off the folding of openings.
So among distant operators `deploy` asks for `--for-mbit` too.

The motion of [160](160-a-hash-of-the-circuits.md) already carried a second network, and had tests that such a move is safe. None showed that it has any effect: a worker that ignored the
new network gives the same results. One test now counts the exchanges, and fails when that bug is planted.

## A link that is too poor
A forecast by the control node would need a dry run of the rule, on the thread that checks signatures after a close. Workers make that run anyway, to fill their pools. So they
report the bytes for each peer, with what their links got, and `status` and the metrics divide one by the other. That costs one small frame a second within an operator.

A link's rate is taken to be QUIC's congestion window for each round trip, or its share of the declared bandwidth if that is less. The window says little until a link has been busy,
so a poor link shows once it has carried some prepared products. On TCP we know neither loss nor window, so the very case of UDP blocked and Cubic is shown only as `TCP (cubic)`. Reading `TCP_INFO` would mend that.

We tried it [in namespaces](187-loss-on-one-machine.md), with 2,000 auctions, a window of 60 s and two dead. Each operator could send 5 Mbit/s, which is 1.25 for each living peer, and had declared 1,000.
41 s before the close, `status` called three of the four links poor, and 21 s before it all four, at 0.9 to 1.4 Mbit/s. In an earlier try with a fifth of the auctions it had said nothing 55 s before the close, when we stopped looking.
Those links had lost up to 62% of their packets, and up to 90% in the earlier try. A first window of 1 MB is far more than such a line's queue holds.
