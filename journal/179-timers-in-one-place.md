# Timers in one place, and a bidder that is far away

## The problem
A bidder gave an operator one second to answer, and then dialled it afresh, for one second at a time. Over a round trip of 1.5 s every answer was late
and every new handshake was abandoned. With nobody faulty, 60 bidders opened 2,980 connections in one round.

That timer was one of about a hundred, and none was tied to another by more than a comment. Three meant "near the close", and did not agree.

## What we chose
**A measured round trip.** A longer fixed timeout would slow down every bidder's return after a power cut, which a test holds to 3 s. The network that a
deployment declares is the one between operators, and says nothing of a bidder's. A ping would be one more message. So a bidder times what it sends anyway: handshakes,
greetings and probes. It keeps three samples for each operator, takes the least, and goes by the fifth nearest operator. So neither two cheaters nor one stall
lengthens it, as in the log ([133](133-how-long-to-wait-for-a-leader.md)). It waits three round trips before it suspects anybody or asks a second source, and
repeats no question within one. The old figures are floors, so at 60 ms the round trip changes nothing. Intake does the same with the echoes in its heartbeats, for the time that
it allows a move and a denial.

| 60 bidders, one round, real processes | connections, the operators' own included |
| --- | --- |
| before, at 1,500 ms | 2,980 |
| after, at 1,500 ms | 609 |
| after, at 60 ms | 602 |

**One module.** `protocol::timing` has the timers that depend on each other or that several parts share, and asserts their relations when it is compiled. Timers
that meant the same became one. This counts them, and gave 97 before:

    git grep -hE 'const \w+: Duration' -- crates/{agent,cli,client,control,folder,host,intake,joint,log,protocol,worker}/src | wc -l

It gave 70 after. Most of that is fewer names, and not fewer mechanisms. Merging changed a few figures: an idle bidder wakes 30 s before a close and not 25, it gives
a handshake 10 s and not 15, and a worker repeats its announcement of a new life after 250 ms and not 300.

## What we left
- Between operators, retries of small messages are still fixed. If they are too short they repeat a message, and drop no link.
- `host` and `joint` do not depend on `protocol`, so their timers stay with them. `joint` follows the declared round trip, and not a measured one.
- A round trip of over 5 s is not followed. A handshake would take longer than the 10 s that it is given.

## What went wrong
Timing only the answers left 7 needless connections, one to each operator: the first roll call was late before anything had been measured. Timing the handshake
too mended that at 1.5 s, and not at 3 s, until we counted it as the two round trips that it is.
