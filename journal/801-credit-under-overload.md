# Credit under overload

## The problem

Offered 20,000 sheets a second, seven workers on two cores saved 113, and clients sent ten million repeats. The profile confirmed [our guess](bugs/604-no-collapse-under-overload.md): its top was copying, hashing and inspecting sheets that were never taken.

## Options

| | why not, or why |
| --- | --- |
| Do not read the socket | Watches, probes and appeals wait behind the sheets. And 600,000 unread sheets need verdicts after the close, which we put at 6 s of the two cores |
| A fixed window in the client | Small enough for 640 parties under overload, it holds one large carrier to 50 sheets a second on an idle cluster |
| A window that follows the delay, with no message | It takes a slow disk for overload, and holds back sheets that would have counted |
| **The worker says `Busy`, with a number** | No message and no limit until a party's own sheets wait 250 ms. The number doubles each second, so nothing has to lift it |

Only the last was built. The client goes by the third smallest number, and releases a sheet to all seven at once. Workers take each party's sheets in order and the parties in turn, so they sight about the same sheets.
A sheet that never left its client is late without any message.

## What went wrong

At 14,000 a second, 6,907 were saved each second, 67 sheets were sent again, and results took 1.7 s. **At 35,000 results took 13 s.** Some workers checked late sheets for 11 s after the close.
`Busy` travelled only beside a receipt, and after the close there are none, so the limits could only grow. It now also goes at once to a party that is far over its number, and only 4,096 late sheets are checked.

Batches of up to 1,024, and not 256, took the curve's arithmetic from 6.5 µs to 4.3 for each sheet offered. But a test then showed that one party's flood made all others wait behind such batches, for over 500 ms
on slowed cores. A batch now has one turn for each waiting party, or eight turns, and that wait is 309 ms with the beat's 250.

Single runs on a machine with a load of about 100. That at 35,000 had a least credit of 4, and the others of 8. Its player had recorded only 38 parties' results when the run ended.

| offered a second | saved a second | refused | sent again | results |
| --- | --- | --- | --- | --- |
| 7,000 | 6,985 | 2% | 182 | 3.7 s |
| 14,000 | 8,564 | 34% | 0 | 2.3 s |
| 35,000 | 6,026 | | 3,119 | 3.8 s |

No close moved.

## A rate in the quotas

We added none. The log cannot know a worker's speed, and an equal part of it for each of 500,000 admitted parties would be useless to all of them. The turns give a simpler account: those who send at once have equal parts of what the shard takes,
and a party that has had no turn for a second goes first. **So the quotas still promise more than a shard can take in its last seconds**, and such a burst is refused as late.

## Heartbeats behind sheets

A place at the head of a link's queue does not help once megabytes of fetched sheets are in the kernel. A second link for good would double the connections. So for 10 s after 128 KiB have gone to a peer at once,
heartbeats, seals and acks are also sent on a connection that is dialled for them, and ends when idle.
