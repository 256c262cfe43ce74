# What unused seeds found

After the changes of journals 100 to 144, the simulator ran seeds from 2,000,000 on, which no earlier sweep had used.
A seed repeats only on the commit that found it, so each cause gets a staged test.

## A replaced worker took its shard back
**The mend that was chosen here was wrong, and is gone.** Ages pick the wrong process as soon as the old machine reboots. [Generations of folders](155-generations-of-folders.md) replace them.

**Seeds 2,000,239, 256, 268, 598, 802 and 910 at `4a6ea15`:** six in a thousand. Each was stuck for good, with too few operators serving a shard. No result was wrong and no bid was lost.

**The cause.** A worker had been replaced while it was only cut off. Later it reached its control node, from which its successor was then cut off. The control node
fed whichever process had called last. So the old one began a new life, and was then switched off. The successor's disk now lacked a life, and had to be rebuilt
as if it had been lost. The threat model says that a replaced process is no fault, so the simulator rightly went on to wipe another operator. With a cheater or a
dead operator as the third, neither could find five whole books.

**The options.**
- Let a recovery go on with four whole books and one that is being rebuilt. That ends the wait, but two cheaters and two lost disks could then lose a saved bid.
- Have a displaced worker wait longer before it takes the shard back. That misses seed 2,000,256, where the old process was still announcing its first life.
- Keep a replaced process out for good. Then a second process that is started by mistake, and stopped again, would lock the right one out.
- Keep out a process that first called before the one that now reports, until that one counts as lost. This was the first mend, and it fell short twice.
  In seed 2,000,598 the old process had been replaced while its control node was down, so it called last and passed for the newer. And a worker may count as lost
  after six seconds, which is too soon for a step that costs a disk and has no handover of journals.
- Have each process say how old it is, and keep out the older for as long as the younger has reported in the last minute (`control::node::succession`). This was chosen.
  Ages come from a stopwatch that `Host` now offers: by the clock, a restart on a machine whose clock was set back would look like a replaced process.

`a_replaced_worker_that_reaches_its_control_node_does_not_take_its_shard_back` counted three rebuilt lives before the mend, and counts one now.
`nor_does_one_that_its_control_node_has_never_heard_from` failed with the first mend.

The first mend also did harm, which seeds 2,010,025, 146 and 185 showed at `0ff41d5`. A new control node heard the old process last, took it for the newer, and kept
the true successor out for good. We thought that ages cured that. Seed 2,010,185 then passed, but its log still showed the old process being fed: both had called before the
control node had caught up, so neither had reported. Now an older process cannot take the place of a link that waits for its feed
(`nor_does_one_that_calls_just_after_its_successor`).

**What remains.** If the successor is out of reach for over a minute, or the control node restarts and hears only the old process, that one
still gets the shard. Switching it off then counts as losing a disk.

## A worker stayed with a replaced control node
**Seed 2,020,147 at `fcfef3b`.** Rounds went on, but one operator never served again. Its worker had dialled while it could not reach the new control node, and had
reached the old one. That one could reach no peer, so it never learnt of its successor, and its ticks kept the worker's link alive for good.

Now a control node that has heard no quorum for five seconds stops its ticks. Its workers then dial again every five seconds, and so find whoever has the address.
If that is the same node, the price is a fresh copy of the ledger. `a_worker_leaves_a_replaced_control_node_for_its_successor` failed before the mend.

A first version also withheld ticks from the moment of starting until a quorum was heard. With it, the test of a power cut took 9.56 s against a limit of 9.5.
A node that has only just started has no reason to think itself cut off, so the five seconds now count from its start.

## Where the sweep stands
At `e0cae2a`, eight batches of 500 unused seeds ran to their end. 3,999 seeds passed and one failed. That is short of the 10,000 that were wanted.

**Seed 2,036,538 failed.** It ended as stuck, although no bidder was waiting and rounds were published to the end. A process of `operator-4/worker-0` was still dialling
its control node, which refused it every five seconds. We took that for the replaced process, and guessed that the simulator might be at fault for not seeing the operator rejoin.

**We had it backwards.** An independent check read the log by machine: the process that was refused for good was the true *successor*. The simulator was right.
[Journal 155](155-generations-of-folders.md) has the mend.
