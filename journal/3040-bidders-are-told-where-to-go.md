# 3040. Bidders are told where to go

## The problem

A worker that is lost cannot say so. Its bidders had to judge its silence, and a hung worker looks like an overloaded one: the kernel acknowledges for both.
Three mends had each added a guess ([1911](bugs/1911-bidders-stayed-with-paused-workers.md), [1941](bugs/1941-bidders-stayed-with-one-lost-worker.md)). A bidder noticed only once a sheet was overdue, 3 s after sending it, and then stood by at a sibling of every silent operator.

But the other six operators know. Their workers dial the successor, so they have its address, and the log gives them its incarnation.

## The design

Each gateway sends `Directions` with its welcome and on each change: for the party's shard, every operator's address and incarnation.
An operator's own word holds until three others name a later incarnation at one address. One of them is honest, so the log has ended the worker that the bidder knows.

| option | why not |
| --- | --- |
| Put them in the calendar | A calendar is one frame for all parties, is compared between operators, and is held back at a close. Directions differ by shard and by gateway |
| Have each operator sign its addresses | One teller would then do, and not three. But with fewer than three left a bidder needs a new link anyway, and the signature needs an order of its own. The log has one already |
| Follow the address before the log has the incarnation | It gains a handshake's head start, which the spare's recovery takes anyway. And two cheaters with one laggard could send bidders to and fro |
| Keep a second link to each spare | No handshake in the rush, but twice the links, and a spare for eight workers would hold all of theirs |

A cheater can change its own address or incarnation at will, and each push is a write to every bidder of the shard. So a peer causes four pushes in 30 s at most.

**The spare takes over sooner.** It waited for 3 s of silence, since a worker reported once a second. With a spare it now reports four times a second, and 1.5 s will do, or 0.5 s after its link has ended.
That holds only while rounds wait for it. A false move is safe (Z4), and costs the bidders a handshake. A control node also no longer rests during a clearing, when it looked only once a second.

## What could not be deleted

- **A link that dies for one bidder alone**, as behind a router that has forgotten it. Nobody else knows, so an overdue sheet still brings a probe and a new link.
- **Three or more operators' gateways that hang at once.** Too few may be left to tell. Near a close the bidder then listens at one sibling for directions. That is less than half the code of standing by, and it no longer happens for one or two silent operators.

**A wrong guess.** At first the others' word counted only against the operator's own. A newcomer that had dialled a hung worker has none, and took 12.1 s where it had taken 4.3. The test printed that figure and did not check it. Now it does.

## Figures

In the simulator, by `client/tests/bidder`:

| | before | after |
| --- | --- | --- |
| a bid, sent as the one worker that it needs is paused or loses power | 3.1 s; 4.0 s | 1.5 s; 1.5 s |
| the same, 20 s after two other workers were paused and replaced | 2.5 to 4.9 s | 0.02 s |
| seven workers paused at once | 3.3 s | 3.3 s |

The second line is the directions' gain by itself, since that cluster has no spares. The first is mostly the shorter silence's.

With two operators down, 60 ms apart, and bids every 250 ms, results came so long after the scheduled close. A moved close still added a whole rush here. No bid was refused in either.

| the third's worker is | 7 s before the close | 3 s before | 1.5 s before | 0.7 s before | 0.05 s before |
| --- | --- | --- | --- | --- | --- |
| paused | 12.4 → 0.8 | 16.4 → 0.8 | 17.4 → 17.3 | 18.4 → 21.3 | 3.9 → 2.8 |
| without power | 12.4 → 0.8 | 16.4 → 0.8 | 17.5 → 20.4 | 18.5 → 18.1 | 4.0 → 2.8 |
| killed | 13.0 → 0.8 | 16.8 → 0.8 | 17.4 → 0.8 | 19.4 → 1.4 | 4.0 → 2.0 |

The earlier runs had no terms, so their clearing was 0.6 s shorter.

## A spare at a national market's size

On separate machines, with 140,000 sheets in a shard's round, a spare had its open windows 2.5 s after the move, and bidders had receipts only after 16 to 20 s.
It also opened the three published rounds that the ledger remembered. It sent for their books, began to clear them again, and granted no version until all were recovered.

An agreed window brings no grants, so it now grants once the open ones are recovered. And of a window whose voucher is in the log it fetches only the record, since five have stored that.

**Found by the tests.** With the shorter silence a control node moved a shard to a spare that had died with its worker, and then to the same spare five times a second. A spare must now have been heard within the last half second.
