# The last check of the promises

An independent check, by a model that wrote none of the product. [RESULTS.md](../verify/history/RESULTS.md) has the summary.
The node code of 7954e6a6 and 7af5230a is the same. That of af40747d lacks only the AVX2 byte maps. No run that gave a verdict was repeated to make it pass.

## The list
The first sixty rows are word for word as they were frozen. One later preface said that a bid which a disaster voids does not break P2. P2 has no such exception, so the preface was corrected.
The history of the file shows that P109, P135 and P138 were narrowed after they were first written.

## Two seeds were stuck
Seeds 71,200,000 to 71,202,999 ran on 7954e6a6. All passed but 71202539 and 71202555. Both pass on c6dd144a, but any change of code gives a seed another schedule, so that does not date the bug.
Both play `posted_groups` with a spare, several changes of the number of shards, and disks that are wiped in turn. In both, one shard of an open round never recovers.

- **71202539.** Operator 2 is dead, and operator 1's workers are wiped at 14.5 s. Shard 2 of round 3 gets no seal. At the end, four of the six living operators do not serve one of their shards.
- **71202555.** Between 46 s and 56 s six operators lose the disk of shard 1's worker, or get an old one, while the seventh's is down. None logs that it has recovered shard 1 of round 2 in between.
  In the end all seven wait to be told that the disks are lost. **A saved bid that only those disks had would then be gone.** Whether there was one was not examined.

The simulator is meant to take the next disk only once the last has recovered. So either it misjudges that after a change of shards, and left the model, or nodes say too soon that they serve.
The first is likely: `has_rejoined` asks only about the shards that the program was deployed with, and not those that were added. That is from reading, and no mend was tried.
The second would mislead a real operator who follows the runbook. The seeds failed in the last half hour, and this was not settled. Each has a test that is expected to fail, which holds only for this schedule.

**Settled after the check: the simulator had left the model.** `has_rejoined` asked only after the shards that a rule was deployed with. In 71202555 no node said that it served shard 1 between the wipes.
In 71202539 two operators were rebuilding shard 2 when a third died. The simulator now waits for added shards too. Both seeds then pass on the same node code, and are an ordinary test. The other 2,998 were not run again,
and the fingerprints have not been pinned since 986be43d.

One thing in 71202539 was not looked into. A slowed operator moved shard 2 to its spare while fewer than five others served it, perhaps by standings that reached it late. It took its old disk's journals over.

## `far-overload` failed
Both flooding operators lost their control nodes, operator 2 after round 7. The lab's cheater, `overload::entries::dearest`, asked for 2^53 bytes. No honest node stopped.
So the last rounds lacked part of their flood. The cheater is not mended, and the run was not repeated. All 13 rounds had their results within 1.8 s, and no close moved.
Its history was then checked by itself: 28 of 29 rules hold: 285768 sheets agreed and 10877 late, 856248 results of 26000 auctions taken, 18 restarts seen in receipts, 0 closes moved. It broke `nothing_crashes`.

## Planted bugs
A build for each bug would have taken hours. So 288 of the 296 patches went into one build, with each patched function's body behind a variable of the environment. Each check then ran with its bug on, and with none.
That took 26 minutes on a busy machine. 283 ran on 10ca2ca0, and all 288 again on 295641d0. The other eight cannot be switched so, and were planted one at a time on 7463ea4a, with no unharmed run of their own.

| survivor | why | now |
| --- | --- | --- |
| `new-sheets-before-sightings` | At three times the workers' speed the guard gains only 1%: 9,255 sheets saved for 9,134 | A new test at six times. In six schedules, sightings that are asked for again are 5 to 13% with the guard, and 28 to 39% without |
| `late-revocation` | An agent now stops at its own revocation, so no operator was asked | The trial also bids by command, from a copy of the folder |
| `stall-is-fatal` | The trial edited the circuits' hash in the binary, which now works it out as it starts | It blanks the sample rules, and checks that the hash differs |

The other seven cases of `planted.py` were as due, on c6dd144a. A first start of all nine gave no verdict, since the checkout lay under a folder that the trials cover with a mount.
The two mended trials pass on af40747d without their bugs, at a load of 58.

Looking for the first row's test showed a breach of P100. With workers 80 times slower than usual, overload alone moved the close in five schedules of six. At 160 times it did in eight of eight. It costs only time.

## The two mends of upgrades
**The tuning is hashed (9d6ef56f).** A build that divides the round trip by 100 now has another hash. Told to ignore it, it put 4 of 334 masks on two values. Otherwise it stalled and said why, and 0 of 1,544 clashed.
The shuffle's part of that mend was only read.

**A leaver's release is forgotten (e3f5e449).** `upkeep.py` upgrades the leaver, replaces it, upgrades the other six, and starts the newcomer on the old release. Nothing was raised until the newcomer had upgraded, in three runs.
Its very first run stalled by the check's own fault: the player, on the next release, deployed circuits that no operator had. An administrator who deploys with the new binary during an upgrade would meet the same stall.

`rolling.py` passed all six of its runs on c6dd144a, at loads of 85 to 380. The worst round took 368 ms.

## Fault tests that changed
Nine wrappers of the network became one tap. Read side by side, they inflict the same faults. For the Rust tests up to 7af5230a, the numbers, comparisons, assertions and names were counted before and after.
Outside two files, only indexes and tuple fields went. One of the two is stricter, and the other's test of an open bug has moved with its mend. Tests that changed after that commit were not reviewed.

## Earlier runs
On c6dd144a, at loads of 60 to 320, the three `region-` schedules passed at a small size, `region-cut-off` at full size, and `upkeep.py` at a small size.
On af40747d, `loads.py` passed with seeds 1 to 3, two of them beside two cheaters, at loads of 30 to 45. Three starts before those misread the list's form, and gave no verdict.

## Every other run
The load is the machine's load average as the run's check ended. *Slow* broke only rules of speed, which are named first. The `mixed-` runs had three operators on AVX2, one on portable kernels and the rest on AVX-512, with liars to force proofs.
`five-back-from-a-power-cut` fails because rounds wait for a person, which is known.

| run | commit | load | verdict | what it said |
| --- | --- | --- | --- | --- |
| `healthy-small` | 7954e6a6 | 73 | passed | 29 of 29 rules hold: 260 sheets agreed and 0 late, 0 closes moved, longest wait 0.18 s |
| `two-slow-small` | 7954e6a6 | 73 | passed | 29 of 29 rules hold: 253 sheets agreed and 2 late, 0 closes moved, longest wait 0.20 s |
| `two-dead-small` | 7954e6a6 | 83 | passed | 29 of 29 rules hold: 508 sheets agreed and 0 late, 0 closes moved, longest wait 0.15 s |
| `two-liars-small` | 7954e6a6 | 83 | passed | 29 of 29 rules hold: 501 sheets agreed and 0 late, 0 closes moved, longest wait 0.17 s |
| `killed-in-the-rush-small` | 7954e6a6 | 83 | passed | 29 of 29 rules hold: 497 sheets agreed and 2 late, 0 closes moved, longest wait 0.15 s |
| `omit-and-two-faced-small` | 7954e6a6 | 83 | passed | 29 of 29 rules hold: 520 sheets agreed and 0 late, 0 closes moved, longest wait 0.20 s |
| `killed-in-clearing-small` | 7954e6a6 | 95 | passed | 29 of 29 rules hold: 512 sheets agreed and 0 late, 0 closes moved, longest wait 0.63 s |
| `paused-over-the-close-small` | 7954e6a6 | 95 | passed | 29 of 29 rules hold: 805 sheets agreed and 2 late, 0 closes moved, longest wait 0.72 s |
| `wiped-in-the-rush-small` | 7954e6a6 | 106 | passed | 29 of 29 rules hold: 463 sheets agreed and 1 late, 0 closes moved, longest wait 0.08 s |
| `wiped-in-clearing-small` | 7954e6a6 | 106 | passed | 29 of 29 rules hold: 789 sheets agreed and 0 late, 0 closes moved, longest wait 0.62 s |
| `rollback-and-liar-small` | 7954e6a6 | 106 | passed | 29 of 29 rules hold: 508 sheets agreed and 4 late, 0 closes moved, longest wait 0.65 s |
| `mixed-lie-and-silent` | 7954e6a6 | 108 | passed | 29 of 29 rules hold: 3807 sheets agreed and 19 late, 0 closes moved |
| `leaders-small` | 7954e6a6 | 112 | passed | 29 of 29 rules hold: 777 sheets agreed and 8 late, 0 closes moved, longest wait 0.21 s |
| `a-backup-and-two-forgetful-cheaters` | 7954e6a6 | 112 | passed | 29 of 29 rules hold: 2448 sheets agreed and 0 late, 2 closes moved |
| `cold-and-two-faced-small` | 7954e6a6 | 118 | passed | 29 of 29 rules hold: 260 sheets agreed and 2 late, 0 closes moved, longest wait 0.31 s |
| `single-workers-small` | 7954e6a6 | 118 | passed | 29 of 29 rules hold: 497 sheets agreed and 4 late, 0 closes moved, longest wait 0.35 s |
| `full-speed-small` | 7954e6a6 | 119 | passed | 29 of 29 rules hold: 444 sheets agreed and 0 late, 0 closes moved, longest wait 0.07 s |
| `far-apart-small` | 7954e6a6 | 133 | passed | 29 of 29 rules hold: 488 sheets agreed and 16 late, 0 closes moved, longest wait 0.88 s |
| `workers-in-clearing-small` | 7954e6a6 | 133 | passed | 29 of 29 rules hold: 496 sheets agreed and 2 late, 0 closes moved, longest wait 2.14 s |
| `rolling-wipes-small` | 7954e6a6 | 138 | passed | 29 of 29 rules hold: 1033 sheets agreed and 1 late, 0 closes moved, longest wait 0.23 s |
| `three-paused-small` | 7954e6a6 | 134 | passed | 29 of 29 rules hold: 430 sheets agreed and 1 late, 0 closes moved, longest wait 4.84 s |
| `three-cut-off-small` | 7954e6a6 | 138 | passed | 29 of 29 rules hold: 543 sheets agreed and 0 late, 2 closes moved, longest wait 13.96 s |
| `long-rush-small` | 7954e6a6 | 159 | passed | 29 of 29 rules hold: 253 sheets agreed and 0 late, 0 closes moved, longest wait 0.21 s |
| `all-killed-in-clearing-small` | 7954e6a6 | 159 | passed | 29 of 29 rules hold: 505 sheets agreed and 1 late, 1 closes moved, longest wait 9.39 s |
| `all-killed-in-the-rush-small` | 7954e6a6 | 170 | passed | 29 of 29 rules hold: 518 sheets agreed and 0 late, 2 closes moved, longest wait 17.51 s |
| `all-killed-early-small` | 7954e6a6 | 163 | passed | 29 of 29 rules hold: 814 sheets agreed and 2 late, 1 closes moved, longest wait 6.31 s |
| `power-cut-and-wipe-small` | 7954e6a6 | 159 | passed | 29 of 29 rules hold: 518 sheets agreed and 0 late, 2 closes moved, longest wait 16.62 s |
| `two-partitioned-small` | 7954e6a6 | 157 | passed | 29 of 29 rules hold: 523 sheets agreed and 0 late, 0 closes moved, longest wait 0.22 s |
| `restart-with-two-dead-small` | 7954e6a6 | 157 | passed | 29 of 29 rules hold: 507 sheets agreed and 3 late, 0 closes moved, longest wait 6.65 s |
| `false-outages-small` | 7954e6a6 | 161 | passed | 29 of 29 rules hold: 495 sheets agreed and 0 late, 0 closes moved, longest wait 0.18 s |
| `replaced-in-turn-after-quiet-rounds` | 7954e6a6 | 158 | passed | 29 of 29 rules hold: 5591 sheets agreed and 59 late, 0 closes moved |
| `dark-in-the-rush-small` | 7954e6a6 | 158 | passed | 29 of 29 rules hold: 273 sheets agreed and 0 late, 1 closes moved, longest wait 17.43 s |
| `stalled-and-liar-small` | 7954e6a6 | 158 | passed | 29 of 29 rules hold: 528 sheets agreed and 6 late, 0 closes moved, longest wait 0.20 s |
| `partitioned-small` | 7954e6a6 | 154 | passed | 29 of 29 rules hold: 531 sheets agreed and 0 late, 2 closes moved, longest wait 13.84 s |
| `blackout-in-clearing-small` | 7954e6a6 | 150 | passed | 29 of 29 rules hold: 258 sheets agreed and 1 late, 0 closes moved, longest wait 0.66 s |
| `blackout-in-the-rush-small` | 7954e6a6 | 146 | passed | 29 of 29 rules hold: 516 sheets agreed and 0 late, 2 closes moved, longest wait 18.84 s |
| `one-shard-paused-small` | 7954e6a6 | 132 | passed | 29 of 29 rules hold: 531 sheets agreed and 0 late, 2 closes moved, longest wait 10.90 s |
| `mixed-agents` | 7954e6a6 | 132 | passed | 13 faults, 5140 requests saved, 20 refused and 1 unclear, 1648 postings listed, 90 awards proved |
| `state-and-wipes-small` | 7954e6a6 | 133 | passed | 29 of 29 rules hold: 923 sheets agreed and 4 late, 0 closes moved, longest wait 0.46 s |
| `state-and-blackout-small` | 7954e6a6 | 133 | passed | 29 of 29 rules hold: 959 sheets agreed and 3 late, 1 closes moved, longest wait 6.18 s |
| `paused-for-three-rounds-small` | 7954e6a6 | 133 | passed | 29 of 29 rules hold: 898 sheets agreed and 0 late, 4 closes moved, longest wait 41.68 s |
| `shards-partitioned-small` | 7954e6a6 | 138 | passed | 29 of 29 rules hold: 771 sheets agreed and 0 late, 3 closes moved, longest wait 18.06 s |
| `replaced-reboot-small` | 7954e6a6 | 127 | passed | 29 of 29 rules hold: 998 sheets agreed and 3 late, 0 closes moved, longest wait 0.19 s |
| `far-liars-midway-small` | 7954e6a6 | 122 | passed | 29 of 29 rules hold: 240 sheets agreed and 8 late, 0 closes moved, longest wait 3.08 s |
| `far-kills-small` | 7954e6a6 | 122 | passed | 29 of 29 rules hold: 767 sheets agreed and 10 late, 0 closes moved, longest wait 0.83 s |
| `far-liar-and-wipes-small` | 7954e6a6 | 122 | passed | 29 of 29 rules hold: 756 sheets agreed and 23 late, 0 closes moved, longest wait 0.85 s |
| `killed-after-results-small` | 7954e6a6 | 119 | passed | 29 of 29 rules hold: 919 sheets agreed and 2 late, 0 closes moved, longest wait 0.26 s |
| `wiped-while-storing-small` | 7954e6a6 | 119 | passed | 29 of 29 rules hold: 954 sheets agreed and 4 late, 0 closes moved, longest wait 0.40 s |
| `blackout-while-storing-small` | 7954e6a6 | 119 | passed | 29 of 29 rules hold: 955 sheets agreed and 3 late, 1 closes moved, longest wait 11.17 s |
| `far-cold-and-two-faced-small` | 7954e6a6 | 123 | passed | 29 of 29 rules hold: 355 sheets agreed and 15 late, 0 closes moved, longest wait 3.88 s |
| `far-stalled-twice-small` | 7954e6a6 | 114 | passed | 29 of 29 rules hold: 521 sheets agreed and 21 late, 0 closes moved, longest wait 1.11 s |
| `far-all-killed-small` | 7954e6a6 | 111 | passed | 29 of 29 rules hold: 487 sheets agreed and 6 late, 1 closes moved, longest wait 3.92 s |
| `far-pools-lost-small` | 7954e6a6 | 107 | passed | 29 of 29 rules hold: 783 sheets agreed and 21 late, 0 closes moved, longest wait 0.86 s |
| `far-split-midway-small` | 7954e6a6 | 107 | passed | 29 of 29 rules hold: 250 sheets agreed and 9 late, 0 closes moved, longest wait 7.59 s |
| `far-blackout-small` | 7954e6a6 | 107 | passed | 29 of 29 rules hold: 508 sheets agreed and 10 late, 1 closes moved, longest wait 7.30 s |
| `far-partitioned-small` | 7954e6a6 | 107 | passed | 29 of 29 rules hold: 518 sheets agreed and 0 late, 2 closes moved, longest wait 14.57 s |
| `far-false-outages-and-pause-small` | 7954e6a6 | 118 | passed | 29 of 29 rules hold: 498 sheets agreed and 10 late, 0 closes moved, longest wait 0.88 s |
| `far-long-rush-small` | 7954e6a6 | 116 | passed | 29 of 29 rules hold: 262 sheets agreed and 14 late, 0 closes moved, longest wait 0.86 s |
| `far-real-pace-small` | 7954e6a6 | 113 | passed | 29 of 29 rules hold: 244 sheets agreed and 9 late, 0 closes moved, longest wait 0.83 s |
| `far-state-small` | 7954e6a6 | 112 | passed | 29 of 29 rules hold: 943 sheets agreed and 23 late, 0 closes moved, longest wait 0.65 s |
| `far-two-faced-and-replaced-small` | 7954e6a6 | 109 | passed | 29 of 29 rules hold: 995 sheets agreed and 25 late, 0 closes moved, longest wait 0.89 s |
| `quic-pauses-small` | 7954e6a6 | 106 | passed | 29 of 29 rules hold: 487 sheets agreed and 3 late, 0 closes moved, longest wait 2.36 s |
| `quic-kills-small` | 7954e6a6 | 106 | passed | 29 of 29 rules hold: 760 sheets agreed and 2 late, 0 closes moved, longest wait 0.24 s |
| `far-stock-small` | 7954e6a6 | 111 | passed | 29 of 29 rules hold: 1495 sheets agreed and 45 late, 1 closes moved, longest wait 2.61 s |
| `quic-all-killed-small` | 7954e6a6 | 115 | passed | 29 of 29 rules hold: 712 sheets agreed and 0 late, 3 closes moved, longest wait 17.84 s |
| `five-shards-small` | 7954e6a6 | 117 | passed | 29 of 29 rules hold: 500 sheets agreed and 24 late, 0 closes moved, longest wait 1.08 s |
| `quic-far-real-pace-small` | 7954e6a6 | 117 | passed | 29 of 29 rules hold: 240 sheets agreed and 1 late, 0 closes moved, longest wait 0.90 s |
| `five-shards-killed-small` | 7954e6a6 | 128 | passed | 29 of 29 rules hold: 490 sheets agreed and 19 late, 0 closes moved, longest wait 2.58 s |
| `quic-far-storing-small` | 7954e6a6 | 126 | passed | 29 of 29 rules hold: 886 sheets agreed and 26 late, 1 closes moved, longest wait 3.51 s |
| `quic-far-stock-small` | 7954e6a6 | 126 | passed | 29 of 29 rules hold: 1028 sheets agreed and 28 late, 1 closes moved, longest wait 3.29 s |
| `five-shards-paused-small` | 7954e6a6 | 121 | passed | 29 of 29 rules hold: 495 sheets agreed and 19 late, 0 closes moved, longest wait 2.48 s |
| `five-shards-wiped-small` | 7954e6a6 | 121 | passed | 29 of 29 rules hold: 517 sheets agreed and 10 late, 0 closes moved, longest wait 2.55 s |
| `quic-far-rush-small` | 7954e6a6 | 117 | passed | 29 of 29 rules hold: 493 sheets agreed and 12 late, 0 closes moved, longest wait 0.84 s |
| `fleet-wipes-small` | 7954e6a6 | 116 | passed | 29 of 29 rules hold: 759 sheets agreed and 5 late, 0 closes moved, longest wait 0.46 s |
| `fleet-cut-off-small` | 7954e6a6 | 120 | passed | 29 of 29 rules hold: 497 sheets agreed and 18 late, 0 closes moved, longest wait 11.35 s |
| `only-mirrors-left-small` | 7954e6a6 | 119 | passed | 29 of 29 rules hold: 522 sheets agreed and 0 late, 2 closes moved, longest wait 11.97 s, mirror-inherited 5 times |
| `posted-kills-small` | 7954e6a6 | 118 | passed | 29 of 29 rules hold: 1046 sheets agreed and 6 late, 0 closes moved, longest wait 0.37 s |
| `all-owners-wake-small` | 7954e6a6 | 114 | passed | 29 of 29 rules hold: 688 sheets agreed and 10 late, 2 closes moved, longest wait 11.78 s, mirror-inherited 5 times |
| `all-mirrors-stale-small` | 7954e6a6 | 116 | passed | 29 of 29 rules hold: 521 sheets agreed and 0 late, 2 closes moved, longest wait 21.45 s, mirror-dropped 5 times |
| `posted-blackouts-small` | 7954e6a6 | 116 | passed | 29 of 29 rules hold: 1063 sheets agreed and 12 late, 3 closes moved, longest wait 17.69 s |
| `spare-takes-over-small` | 7954e6a6 | 136 | passed | 29 of 29 rules hold: 770 sheets agreed and 2 late, 0 closes moved, longest wait 1.62 s |
| `spare-and-sleepers-small` | 7954e6a6 | 152 | passed | 29 of 29 rules hold: 771 sheets agreed and 2 late, 0 closes moved, longest wait 5.68 s |
| `spare-dies-too-small` | 7954e6a6 | 144 | passed | 29 of 29 rules hold: 723 sheets agreed and 4 late, 0 closes moved, longest wait 1.56 s |
| `extracts-and-dead-homes-small` | 7954e6a6 | 121 | passed | 29 of 29 rules hold: 776 sheets agreed and 2 late, 0 closes moved, longest wait 0.52 s |
| `resharded-fleet-small` | 7954e6a6 | 117 | passed | 29 of 29 rules hold: 1028 sheets agreed and 7 late, 0 closes moved, longest wait 0.55 s |
| `ended-shards-lost-small` | 7954e6a6 | 116 | passed | 29 of 29 rules hold: 887 sheets agreed and 34 late, 1 closes moved, longest wait 21.87 s |
| `resharded-postings-small` | 7954e6a6 | 114 | passed | 29 of 29 rules hold: 1341 sheets agreed and 4 late, 1 closes moved, longest wait 1.59 s |
| `region-two-cheaters-small` | 7954e6a6 | 114 | passed | 29 of 29 rules hold: 8763 sheets agreed and 17 late, 0 closes moved, longest wait 1.09 s |
| `resharded-state-small` | 7954e6a6 | 104 | passed | 29 of 29 rules hold: 1448 sheets agreed and 2 late, 1 closes moved, longest wait 1.64 s |
| `region-lost-disks-small` | 7954e6a6 | 100 | passed | 29 of 29 rules hold: 8784 sheets agreed and 5 late, 0 closes moved, longest wait 1.16 s |
| `region-cut-off-small` | 7954e6a6 | 95 | passed | 29 of 29 rules hold: 8790 sheets agreed and 0 late, 1 closes moved, longest wait 20.43 s |
| `upkeep-tidewater` | 7af5230a | 12 | slow | timely, 28 of 29 rules hold: 192709 sheets agreed and 12579 late, 3 closes moved |
| `upkeep-region` | 7af5230a | 23 | passed | 29 of 29 rules hold: 448690 sheets agreed and 694 late, 1 closes moved |
| `far-overload` | 7af5230a | 20 | **failed** | operator-2/control ended (signal: 6 (SIGABRT)): |
| `region-two-cheaters` | 7af5230a | 19 | passed | 29 of 29 rules hold: 111352 sheets agreed and 897 late, 0 closes moved, longest wait 1.52 s |
| `region-lost-disks` | 7af5230a | 27 | passed | 29 of 29 rules hold: 111988 sheets agreed and 393 late, 0 closes moved, longest wait 1.96 s |
| `region-cut-off` | 7af5230a | 9 | passed | 29 of 29 rules hold: 112270 sheets agreed and 0 late, 1 closes moved, longest wait 21.04 s |
| `waiting-for-a-person` | 7af5230a | 214 | passed |  |
| `standing` | 7af5230a | 214 | passed | 7 wins under a cap of 7 |
| `resharded-fleet-small` | 7af5230a | 217 | passed | 29 of 29 rules hold: 1027 sheets agreed and 8 late, 0 closes moved, longest wait 0.88 s |
| `resharded-postings-small` | 7af5230a | 246 | passed | 29 of 29 rules hold: 1340 sheets agreed and 5 late, 1 closes moved, longest wait 1.50 s |
| `acceptance` | 7af5230a | 276 | passed | 2000 of 2000 results right, audit sound, 29 of 29 rules hold: 21751 sheets agreed and 0 late, 0 closes moved |
| `resharded-state-small` | 7af5230a | 281 | passed | 29 of 29 rules hold: 1445 sheets agreed and 5 late, 1 closes moved, longest wait 1.49 s |
| `changes` | 7af5230a | 290 | passed | 47 faults, 20 shards taken over from a mirror, 2739 requests saved, 55 refused and 344 unclear, 106 auctions |
| `all-owners-wake-small` | 7af5230a | 253 | passed | 29 of 29 rules hold: 687 sheets agreed and 11 late, 2 closes moved, longest wait 12.79 s, mirror-inherited 5 times |
| `only-mirrors-left-small` | 7af5230a | 253 | passed | 29 of 29 rules hold: 522 sheets agreed and 0 late, 2 closes moved, longest wait 12.08 s, mirror-inherited 5 times |
| `all-mirrors-stale-small` | 7af5230a | 222 | passed | 29 of 29 rules hold: 521 sheets agreed and 0 late, 2 closes moved, longest wait 21.18 s, mirror-dropped 5 times |
| `agents-beside-a-liar` | 7af5230a | 222 | passed | 13 faults, 5412 requests saved, 15 refused and 1 unclear, 1832 postings listed, 90 awards proved |
| `acceptance-by-commands` | 7af5230a | 217 | passed | 2002 of 2002 results right,  2002 loads posted, 412405 rows bid, 78 awards verified offline, 312 edits tried, 7 uploads killed, named: operator-2 |
| `five-shards-wiped-small` | 7af5230a | 189 | passed | 29 of 29 rules hold: 515 sheets agreed and 12 late, 0 closes moved, longest wait 2.41 s |
| `fleet-cut-off-small` | 7af5230a | 198 | passed | 29 of 29 rules hold: 495 sheets agreed and 20 late, 0 closes moved, longest wait 10.94 s |
| `spare-dies-too-small` | 7af5230a | 196 | passed | 29 of 29 rules hold: 723 sheets agreed and 4 late, 0 closes moved, longest wait 1.46 s |
| `extracts-and-dead-homes-small` | 7af5230a | 196 | passed | 29 of 29 rules hold: 777 sheets agreed and 1 late, 0 closes moved, longest wait 0.48 s |
| `shards-partitioned-small` | 7af5230a | 196 | passed | 29 of 29 rules hold: 771 sheets agreed and 0 late, 3 closes moved, longest wait 18.09 s |
| `killed-after-results-small` | 7af5230a | 188 | passed | 29 of 29 rules hold: 917 sheets agreed and 4 late, 0 closes moved, longest wait 0.23 s |
| `posted-blackouts-small` | 7af5230a | 188 | passed | 29 of 29 rules hold: 1045 sheets agreed and 30 late, 2 closes moved, longest wait 11.17 s |
| `seed-78502-small` | 7af5230a | 188 | passed | 29 of 29 rules hold: 1037 sheets agreed and 29 late, 1 closes moved, longest wait 11.32 s |
| `posted-kills-full` | 7af5230a | 187 | slow | timely, 28 of 29 rules hold: 74871 sheets agreed and 17752 late, 0 closes moved, longest wait 0.68 s |
| `five-shards-killed-full` | 7af5230a | 187 | slow | timely, 28 of 29 rules hold: 29394 sheets agreed and 15670 late, 0 closes moved, longest wait 3.46 s |
| `a-backup-and-two-cheaters` | af40747d | 221 | passed | 29 of 29 rules hold: 2445 sheets agreed and 0 late, 2 closes moved |
| `a-backup-and-two-forgetful-cheaters` | af40747d | 74 | no verdict | The check gave the agent too long a path for its socket |
| `a-fast-clock-and-early-seal` | af40747d | 94 | passed | 29 of 29 rules hold: 3875 sheets agreed and 407 late, 0 closes moved |
| `a-fast-clock-and-false-outage` | af40747d | 110 | passed | 29 of 29 rules hold: 3794 sheets agreed and 449 late, 0 closes moved |
| `admitted-after-the-erasure` | af40747d | 152 | slow | timely, 28 of 29 rules hold: 6622 sheets agreed and 424 late, 0 closes moved |
| `an-outage-beside-cheaters` | af40747d | 459 | passed | 29 of 29 rules hold: 4265 sheets agreed and 0 late, 3 closes moved |
| `clocks-that-jump` | af40747d | 104 | passed | 29 of 29 rules hold: 5033 sheets agreed and 106 late, 0 closes moved |
| `cut-off-at-a-close-by-hand` | af40747d | 63 | passed | 29 of 29 rules hold: 2870 sheets agreed and 7 late, 1 closes moved |
| `damaged-disks` | af40747d | 301 | passed | 29 of 29 rules hold: 3833 sheets agreed and 32 late, 0 closes moved |
| `double-seal-and-late-seal` | af40747d | 99 | passed | 29 of 29 rules hold: 8028 sheets agreed and 38 late, 0 closes moved |
| `drains-at-once` | af40747d | 364 | slow | timely, 28 of 29 rules hold: 4427 sheets agreed and 710 late, 0 closes moved |
| `early-seal-and-fickle` | af40747d | 97 | passed | 29 of 29 rules hold: 4227 sheets agreed and 45 late, 0 closes moved |
| `failed-mounts` | af40747d | 187 | passed | 29 of 29 rules hold: 4242 sheets agreed and 31 late, 2 closes moved |
| `failed-syncs` | af40747d | 167 | passed | 29 of 29 rules hold: 3680 sheets agreed and 5 late, 2 closes moved |
| `favour-and-sore-loser` | af40747d | 99 | passed | 29 of 29 rules hold: 4217 sheets agreed and 13 late, 0 closes moved |
| `five-back-from-a-power-cut` | af40747d | 108 | **failed** | 29 of 29 rules hold: 2826 sheets agreed and 0 late, 2 closes moved |
| `flood-and-mute-leader` | af40747d | 95 | passed | 29 of 29 rules hold: 4259 sheets agreed and 24 late, 0 closes moved |
| `forge-and-replay` | af40747d | 99 | passed | 29 of 29 rules hold: 3644 sheets agreed and 12 late, 0 closes moved |
| `healthy` | af40747d | 138 | passed | 29 of 29 rules hold: 2805 sheets agreed and 24 late, 0 closes moved |
| `hung-disks` | af40747d | 644 | slow | timely, 28 of 29 rules hold: 3960 sheets agreed and 317 late, 2 closes moved |
| `idle-connections` | af40747d | 145 | passed | 29 of 29 rules hold: 3693 sheets agreed and 212 late, 0 closes moved |
| `killed-with-two-dead` | af40747d | 151 | passed | 29 of 29 rules hold: 4262 sheets agreed and 15 late, 2 closes moved |
| `lie-and-silent` | af40747d | 126 | passed | 29 of 29 rules hold: 3740 sheets agreed and 86 late, 0 closes moved |
| `motions-at-the-close` | af40747d | 600 | slow | timely, 28 of 29 rules hold: 4533 sheets agreed and 612 late, 1 closes moved |
| `outrun-and-outrun` | af40747d | 506 | slow | timely, 28 of 29 rules hold: 3712 sheets agreed and 566 late, 0 closes moved |
| `planted-prices` | af40747d | 91 | passed | 29 of 29 rules hold: 4046 sheets agreed and 201 late, 0 closes moved |
| `power-cuts-in-pairs` | af40747d | 133 | passed | 29 of 29 rules hold: 4212 sheets agreed and 79 late, 0 closes moved |
| `power-cuts` | af40747d | 123 | passed | 29 of 29 rules hold: 3858 sheets agreed and 0 late, 3 closes moved |
| `replaced-in-turn-after-quiet-rounds` | af40747d | 82 | no verdict | The check gave the agent too long a path for its socket |
| `replaced-in-turn` | af40747d | 221 | passed | 29 of 29 rules hold: 5090 sheets agreed and 56 late, 0 closes moved |
| `slander-and-bad-leader` | af40747d | 100 | passed | 29 of 29 rules hold: 3765 sheets agreed and 31 late, 0 closes moved |
| `stopped-in-turn` | af40747d | 563 | slow | timely, 28 of 29 rules hold: 5948 sheets agreed and 2011 late, 0 closes moved |
| `strangers-at-the-agent` | af40747d | 78 | slow | timely, 28 of 29 rules hold: 4096 sheets agreed and 186 late, 0 closes moved |
| `stuff-and-stuff` | af40747d | 506 | slow | timely, 28 of 29 rules hold: 3973 sheets agreed and 279 late, 0 closes moved |
| `three-backups` | af40747d | 187 | passed | 29 of 29 rules hold: 2445 sheets agreed and 0 late, 2 closes moved |
| `two-backups` | af40747d | 198 | passed | 29 of 29 rules hold: 2489 sheets agreed and 0 late, 2 closes moved |
| `two-processes-of-one-party` | af40747d | 60 | passed | 29 of 29 rules hold: 2842 sheets agreed and 32 late, 0 closes moved |
| `wrong-keys` | af40747d | 78 | passed | 29 of 29 rules hold: 4134 sheets agreed and 90 late, 0 closes moved |
