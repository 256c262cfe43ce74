# A close by hand was forgotten in a restart (finding 199)

**How it showed.** An independent tester of the mend of [121](421-a-close-by-hand-that-was-missed.md) gave `admin close` while five workers were down, and then restarted their control nodes. All seven served again, the command
still waited, and the window stayed open.

**Cause.** A control node kept the request only in memory, and the command sent it only once.

**Mend.** A control node syncs it before it answers. A command that waits also repeats it, in case disks are lost.

**Test.** `a_close_by_hand_reaches_workers_that_were_down_although_their_control_nodes_restart` in `control`.

**Cost.** The vault has a new field, and is written once more for each close by hand. Workers hear of the close before that.
