# 78: A wiped control node could not learn a head that only its own worker had

**How it showed.** One operator alone gathered five signatures on a head, and its worker stored the record. Its control node's disk was replaced, and then two others went down.
The five that were left had four signatures, and published nothing.

**Cause.** A worker says nothing more of a window once it has stored it. The new control node could get the result only from peers that had published the window.

**Mend.** With each heartbeat, a control node asks its workers for the results that it lacks of the first unpublished window, once that is agreed. A worker that has the record
reports its result again, and the node signs the same head as before. It is asked anew each time, so neither side has to remember anything across a restart.

**Test.** `five_operators_go_on_after_one_has_replaced_its_control_nodes_disk` in `lab/tests/forgotten_head.rs`.

**Cost.** One small message from a control node to its own worker, for each shard and heartbeat while a window is computed.

**An independent attack** also restarted the worker, so that the result was only on its disk, and had the new control node put the shard on a sibling of the worker that had the record. Five operators went on in both cases, which are now tests.
