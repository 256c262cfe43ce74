# 1377: An absent cold store was taken for an emptied one, and a loss was forgotten

**Found by** an independent reading of the code. Each part was then shown by a test.

| how it showed | cause | mend | test |
| --- | --- | --- | --- |
| After a restart, a worker was ready although it knew that a window was lost | Only the control node's keeper noted its losses | Both use `Losses`, which notes them in the store | `a_known_loss_outlasts_a_restart` (client) |
| A missing bucket, or a proxy's 404, made a node fetch everything again | The library takes any 404 for a missing object | Only `NoSuchKey` is one | `only_a_missing_key_is_a_lost_object` (cold-store) |
| An unmounted or removed folder was filled again on the root disk | Nothing told it from an emptied store | Each node notes in its data folder which mount has the store, and checks that at each call | `a_folder_that_is_no_longer_mounted_is_not_filled`, `a_folder_that_has_gone_is_not_made_again_and_stops_no_start` (cold-store) |

Each test fails without its mend.

**Passed over.** A marker in the store goes when the store is emptied, and an emptied store must be filled with nobody's help. A device's number changes from one mount to the next.

**Cost.** Each call to a folder makes a few more system calls.

**What is left.** A node that has never seen the mount cannot miss it, nor is a bind mount of the same file system noticed.

**One keeper.** `cold_store::Keeper` now has the horizon, the losses, the checks and the scrub of windows, blocks and heads alike. A `Layout` says only where the objects lie and how the notes are encoded, so no name or byte in a store has changed.
Each side gained what only the other had. A worker reads the horizon again before it raises it, so a store that is emptied during an upload claims nothing. A control node finds a whole run of losses at once, and drops a noted loss that the store has after all.
