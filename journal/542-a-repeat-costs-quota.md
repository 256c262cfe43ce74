# A repeat uses up quota (finding 242)

This bug is open.

**How it showed.** An independent tester's carrier had a quota of 100 bids, and uploaded 50. Its agent was killed before the answer was read, so it sent the same again, as the guide says.
Its next withdrawal was refused for the quota, and that bid won. It was told of the refusal.

**Cause.** Each order gets a new version and a new sheet, and a quota counts every version, since operators must store them all. They cannot see that two bids are the same.

**What was tried.** A developer let an order share the sheet of the highest version in its slot, if it says the same. That mends the case above, and brings back [finding 45](345-versions-are-reserved.md), which is worse.
A folder may be a backup, and a cheater may hide a sheet that was signed after it. The repeat is then called saved, while the hidden bid stands.
`if_it_repeats_the_last_bid_that_the_backup_has`, in `client`, failed with that change, so it was undone. Only a new version outranks a sheet that nobody shows.

**What is left to try.** A repeat could share a sheet where the folder is known to be current, which is within one process, or after a kill without a reboot, where the disk's witness shows it.
It would also need a fresh answer from five operators that no other process has reserved since (V5). Or withdrawals could have a quota of their own, which changes what a round may take of memory and disk.
There was no time for either.

**Test.** `the_same_bid_again_after_a_crash_leaves_room_for_its_withdrawal`, in `client`, is expected to fail.
