# No repeats into a queue

## The problem
Workers that are short of cores [collapsed](1250-which-repeats-starve-a-worker.md) under the dials, resends and appeals of 10,000 clients. Longer timeouts cured that, but would have had a power cut noticed late.
A client could not tell a busy gateway from a dead one.

## The design
**TCP already tells them apart.** A busy machine's kernel acknowledges every packet, and a dead one's does not. `Sender::is_acknowledged` asks our own kernel, which costs the gateway nothing.

| | |
| --- | --- |
| k | No dial beside a link that is acknowledged, until its gateway seems to hang: after 3 to 5 s, or four times that under overload. In the first trial it was 5 to 10 s |
| r | A sheet's probe waits twice as long as that operator's receipts have lately taken |
| o | Three operators that are late with probes on acknowledged links show *overload*. Repeats, roll calls and appeals then wait for up to 8 s |
| w | The question for results is not repeated while the close is far, even if that was not known when it was put. A worker drops copies of a sheet that waits. A late calendar counts as a late probe, and probes do not grow under overload. Batches are [bounded in time](bugs/1463-starved-workers-moved-the-close.md) |
| s | A fair queue's slices grow with the number of ready tasks. That [gained nothing](1191-a-burst-on-too-few-cores.md) while the repeats went on |
| n | A worker's heavy threads run at nice 10 |

## How we measured
`benchmarks/starved.py` is the set-up of 1250. Four runs went side by side on a machine of 32 cores that ran nothing else. It has no AVX-512, and **the set-up is far harsher there** than where 1250 was measured.
The runs shared one disk and the host withheld some processor time, so compare within a batch. Figures are thousands of sheets saved within 66 s, of 108,600.

| trial | client and worker | batch 1 | batch 2 | batch 3 | sheets sent again |
| --- | --- | --- | --- | --- | --- |
| 1 | unchanged | 5 | 12 | | 1,074 to 1,222 |
| | k | 5 | | | 1,254 |
| | r | | | 9 | 843 |
| | k, r | 5 | 30 | 17 | 785 to 1,344 |
| | k, r, and 1250's **a** | | 52 | | 506 |
| | k, r, questions repeated only after 8 s | | | 47 | 543 |
| | k, r, no sheet sent again | | | 20 | 0 |
| | no dial beside a link | 30 | | | 1,540 |
| | no dial, resend, appeal or probe, and questions after 8 s | | 83 | | 0 |
| 2 | that again | 44 | | | 0 |
| | k, r, o | 43 | | 53 | 472 to 778 |
| | and slices of 15 ms | | | 79 | 344 |
| | k, r, o on three cores | | 95 | | 204 |
| | k, r, o, where any late question shows overload | 35 | 68 | | 335 to 786 |
| | that with slices of 15 ms | 46 | | 70 | 277 to 547 |
| | that with no resend; no probe; no appeal | | 76; 71 | 65 | 0; 756; 306 |
| 3 | k, r, o, w | 56 | 70 | 55 | 437 to 670 |
| | k, r, o, w, s | 78 | 73 | 77 | 364 to 539 |
| | that on three cores | | | 93 | 227 |
| | k, r, o, w, n | 93 | 88 | | 171 to 202 |
| | **all six** | **89** | **87** | **90** | 154 to 207 |
| 4, a new seed | 8ac24a05 | 7 | 25 | 19 | 564 to 762 |
| | **all six** | **93** | **95** | **96** | 63 to 295 |
| | with nice 5 for n | 65 | 90 | 93 | 262 to 552 |
| | for n, no more triples are wanted while sheets wait | 87 | 90 | 74 | 135 to 365 |

Only batch 2 of trial 4 was played to its end, and the oracle found all four right. 8ac24a05 refused 29,040 sheets and had results after 47 s. The other three **saved every sheet**, and had results after 36, 29 and 31 s.

**The close still moves.** It did in all nine runs of the new code in trial 4, mostly just after the 66 s, so the earlier trials could not show it. That is how every sheet came to be saved. See [1463](bugs/1463-starved-workers-moved-the-close.md).

## What we had wrong
- **Dials were not the whole cause.** On these cores no single kind of repeat, left out, ended the collapse.
- **Triples took the cores.** Each worker had as many heavy threads as cores, at the priority of the light ones. We found that only by counting each thread's time.
- **The commonest repeat was not about bids.** It was 300,000 questions for results.
- To let any late question show overload was dropped. A gateway drops what it cannot answer yet, so healthy operators would pass for overloaded.

## What it costs
- A gateway that hangs on a live machine is left 3 to 5 s later, and up to 20 s later if three do. A TCP proxy makes a dead machine look so.
- Two cheaters and one operator that hangs can put off a bidder's repeats and appeals by 8 s each, but no appeal beyond 5 s before the close.
- At nice 10, any other busy process on a worker's machine delays its results. So a worker lowers it only once 1,000 bidders are connected.
  **The trials lowered it from the start, by a switch.** All 10,000 connect before bidding begins, so the window should be the same, but the final form was not timed.
- Browsers, other systems than Linux and links on QUIC show no acknowledgements. They dial as before, and see overload only from late answers.
- Rounds with enough cores were not timed.

The switches are in the commits "Try the cures for starved workers each by itself", "Try what is left of the repeats to overloaded workers", "Try short slices, and computing at a low priority" and "Try three ways to put sheets before triples".
