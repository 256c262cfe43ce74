# Bad input, and 200 rounds in a row

## Fuzzing

Random bytes rarely get past a decoder, so we change one thing in real inputs. A simulated run fails on a panic, a broken promise,
or a heap of over 256 MiB. All of these passed at commit 7286177:

| input | how | amount |
| --- | --- | --- |
| source | any text, damaged examples, random expressions | 200,000 of each |
| frames to peers and bidders | two cheaters send garbled copies, signed again | 100 seeds, 1.28 million frames |
| frames within an operator | the same | 100 seeds, 195,000 frames |
| sheets | garbled, and signed by their bidder | 100 seeds |
| log entries and shard records | 40 garbled copies of each, given to the ledger | 100 seeds |
| nodes' disks | a damaged file, or a damaged record under a good checksum | 100 seeds, 20,810 restarts |
| the agent's API | damaged requests, then the costliest bodies | 60,000 and 30 |

CI runs a few seeds of each, in about a minute of one core. A bidder's disk and the audit's files have smaller tests of their own.
Not fuzzed: the first ceremony's messages, TLS and the cutting of frames, configuration and workload files, and the agent's archive.
Nothing measures coverage, and [planted bugs](89-planted-bugs.md#three-got-through-at-first) show that the fuzzers can miss.

**Found.** A length in the journal of votes was believed, and 512 GiB were asked for. And the agent, which had not been fuzzed, took
2.3 GB for a body of 16 MiB that read `[0,0,0,…]`. It now counts values and rows first; the worst of the 30 bodies left it at 0.53 GB.

## The heap does not grow

`crates/lab/tests/memory.rs` weighs simulated nodes after 40 and 200 rounds with faults, and allows 1 KiB a round. Its first draft
failed: 2.6 MB, then 4.3. Tracing what was freed showed the simulated disk, which is no part of a node, and two bounded caches of the
log that were still filling. The test now leaves out the disk and takes off what those caches hold, with the same rounds, seed and
limit. A control node then has 1.06 and 1.09 MB, and a worker 0.50 and 0.47. It catches two planted leaks.

## But resident memory did

`checks/soak.py` plays 200 rounds of 1.5 s on real processes, with 37 random faults and some 770,000 bids. An operator's median memory
in the last quarter may be 1.15 times that in the second. This is the worse of two operators, on a busy 32-core machine:

| code | MiB by quarter | ratio |
| --- | --- | --- |
| 51b1d8c | 188, 244, 270, 297 | **1.22** |
| the same, for 600 rounds | 252, 287, 326, 398 | **1.39** |
| free pages are kept for 4.5 s, not 30 minutes | 161, 182, 207, 213 | **1.17** |
| idle threads give up their free pages | 162, 186, 221, 224 | **1.20** |
| both | 112, 125, 132, 137 | 1.10 |
| idle threads give them up, and they go back to the system every 16 windows (chosen) | 141, 146, 155, 165 | 1.13 |
| the same, with the load average at up to 250 | 137, 146, 158, 182 | **1.25** |
| the same, at commit cd06154 | 142, 154, 162, 170 | 1.10 |
| the same, without the allocator's 4 MiB pages | 121, 125, 137, 138 | 1.10 |

We guessed that the 30 minutes alone were to blame, and were wrong. Counting allocations in the real processes showed no leak: between
rounds a worker had 5.6 MB in use early and 5.2 late, and a control node 3.9 and 4.3. The rest is the allocator's: each of 32 threads
holds on to the most that it has needed. We count windows and not seconds, since rounds may be ten minutes apart.

**Resident memory is lower now, and still not flat.** It creeps by about 10 MiB in 50 rounds, passes narrowly, and failed once on an
overloaded machine. We have not run the new code for longer, nor measured what cold pages cost every 16th close.

**Disks** held 19.4 MiB for a record of 17.3 at cd06154. One earlier run had 23.7 for 18.3, over the limit of 1.25 times, because it
ended just before the journal of votes was compacted at 4 MiB. That now happens at 1 MiB.

The run at cd06154 kept all 16 rules of the [checker](88-the-independent-check.md), as did the first. The overloaded one broke only
`timely`, for 224 of 70,127 sheets.
