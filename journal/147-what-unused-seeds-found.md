# What unused seeds found

After the changes of journals 100 to 144, the simulator ran seeds from 2,000,000 on, which no earlier sweep had used.
A seed repeats only on the commit that found it, so each cause gets a staged test.

## A replaced worker took its shard back
**Seeds 2,000,239, 2,000,256 and 2,000,268 at `4a6ea15`.** Each was stuck for good, with two operators serving nothing. No result was wrong and no bid was lost.

**The cause.** A worker had been replaced while it was only cut off. Later it reached its control node, from which its successor was then cut off. The control node
fed whichever process had called last. So the old one began a new life, and was then switched off. The successor's disk now lacked a life, and had to be rebuilt
as if it had been lost. The threat model says that a replaced process is no fault, so the simulator rightly went on to wipe another operator. With a cheater or a
dead operator as the third, neither could find five whole books.

**The options.**
- Let a recovery go on with four whole books and one that is being rebuilt. That ends the wait, but two cheaters and two lost disks could then lose a saved bid.
- Have a displaced worker wait longer before it takes the shard back. That misses seed 2,000,256, where the old process was still announcing its first life.
- Keep a replaced process out for good. A control node that has restarted cannot tell which of two is the newer, and might keep out the one that lives.
- Keep it out until its successor counts as lost (`control::node::succession`). This was chosen: by then the shard would leave the successor's disk anyway.

`a_replaced_worker_that_reaches_its_control_node_does_not_take_its_shard_back` counted three rebuilt lives before the mend, and counts one now.

**What remains.** If the successor is out of reach for longer than `worker_lost_ms`, or the control node restarts and hears the successor first, the old process
still gets the shard. Switching it off then counts as losing a disk.
