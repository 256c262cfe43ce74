# Nodes said "ready" while the log could not move (finding 308)

**How it showed.** An independent check brought three operators back on empty disks. No round was published, and after 30 s `status` at the others said "ready" and exited with 0.
We reproduced that with 5a4d5fe7 on real processes.

**Cause.** A node was unready only if too few peers *answered*. The three answer, and may not vote until the log has recorded their return, which takes five voters. The wait is right: it is a third fault. The word was wrong.

| option | against it |
| --- | --- |
| Count the peers that say they vote | A peer that votes warily says so too, and its votes count only once all six answer it |
| Watch for entries that wait while the tip stands | Nothing need be waiting, for example if the three have named the wrong folder |
| Be unready whenever a shard lacks five operators | Every deployment and restart has such a moment, and the control node does take its part |
| **The first two together, and a line of its own for the third** | A node is unready for up to a heartbeat after the log has moved again |

The wait is 10 s and 20 round trips, so that a far cluster's usual views do not count. `status` has a `STOPPED` line for a shard that fewer than five serve. The metrics
`shards_without_quorum` and `awaits_administrator` are new, and the second has the command to type as a label.

**Tests.** `nobody_is_ready_while_three_operators_are_on_empty_disks` and `nor_while_the_fifth_operator_waits_for_its_administrators_word` (control) both fail under the planted bug `ready-while-stopped`.
The first also shows the way out: one of the three comes back on its old disk. On real processes `status` now exits with 1.

## The rest: three workers out

[A later check](../780-an-independent-check-of-the-path-of-a-sheet.md) paused the workers of three operators. `status` printed `STOPPED`, but also "ready", and exited with 0.
The line of its own was not enough, since a script reads only the exit code.

| option | against it |
| --- | --- |
| Make it a hindrance of the control node, so that `/ready` fails too | A script that waits for a control node before it starts the workers would wait for itself. And the node does take its part |
| Fail only at an operator whose own worker is up | The three who must act would be the ones who are told that all is well |
| **`status` alone fails, and says "votes, but rounds are stopped"** | A script that waits for `status` between starting control nodes and workers must wait for `/ready` instead. None of ours does that |

Every deployment has such a moment, and `admin deploy` followed by `status` used to succeed. So `status` asks again while rounds are stopped, within its `--patience`.
Straight after a deployment it took 0.3 s and exited with 0. On a stopped cluster it takes about the 2 s that a dead operator costs. `up` and devnet read the phase, and are not affected.
`verify/history/memory.py` reads `status` while workers are being killed, and now ignores its exit code.

**Test.** `status_fails_while_three_workers_are_out_and_only_then`.

## `status` from far away

We guessed that it needed a longer wait, but `--patience` had always given one. Through a relay that delays TCP, one run each:

| round trip | by default | with `--patience 60` |
| --- | --- | --- |
| 0.2 s | ready | seven ready, in 0.7 s |
| 1 s | no answer | seven ready, in 3.1 s |
| 6 s | no answer | seven ready, in 18.1 s |

The fault was the message, which said "it is down" and named no remedy. It now says how long it waited, and names distance and `--patience`.
A longer default would slow every `status` with a dead operator. A wait that grows with the slowest answer so far helps only if some operator has answered within 2 s, and was not built.

**Test.** `status_says_how_long_it_waited_and_waits_longer_if_asked`.

## `up` on folders that the nodes refuse

On a folder of format 11, `up` started the nodes again every second, for ever ([786](../786-changed-tests-and-older-programs.md)). It could not tell a refusal from a crash.

| option | against it |
| --- | --- |
| Read the folders' format before starting | It covers one refusal of many, and opens journals that a node of the last run may still hold |
| End at the first node that fails | A cluster runs with two operators out, and a port may be held for a moment |
| **End once more operators than can be spared have a node that has refused three times, and has never lived for 10 s** | It takes 3 s, and the nodes write logs |

A node that was killed does not count, nor one that fails after it has run, so a disk that fills later is still waited for. `demo --serve` has the same supervisor.
The refusal named only the folder's format, and now names the release's too.

**Tests.** `up_ends_on_format_11_with_the_nodes_reason` and `nodes_refuse_format_11_by_name_and_change_no_byte`. All four tests of these three sections fail on the code before.
