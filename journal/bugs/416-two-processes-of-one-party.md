# Two processes of one party (finding 116)

## How it showed
An attack on [reservations](345-versions-are-reserved.md) found it. One process of a party was running. A second, on another folder, had a bid saved and ended.
The first then amended that bid. The amendment was saved, and the older bid stood. No operator cheated, and nothing failed.

## The cause
Ranges of versions are in the order in which processes reserved them, and a process never learned that a later one had. So all that the later one signed outranked it.
*Saved* rested on receipts alone, which say that a sheet is in the agreed set, and not that it stands.

## The mend
**Before it signs.** Workers send each grant on all of the party's links. A process that is shown a higher range under its party's signature reserves anew before its
next bid (rule V4). It also reserves anew for each window. It reads its range only when it signs, or a call that began under the old range could jump past the new one.

**After it signs.** A process that was cut off or paused has missed that news. So beside each sheet it asks all workers for their last grant, under a fresh nonce, and the
sheet's fate waits for five answers (rule V5, `client::rivals`). They share an honest worker with the five that granted the other range, so two cheaters cannot hide it, and it is signed,
so they cannot make one up. The sheet's fate is then `Contested`: the commands exit with 1, and the agent answers 412. The same order again is signed under a new range, and stands.

A worker syncs each grant before it answers, and still shows it after a restart (`worker::shard::grant_journal`). Its disk may be old, so it can then show a rival but not vouch that there is none.
In that case the process also reads its party's sheets from five operators.
Every saved sheet is among those.

| what lost | why |
| --- | --- |
| A new reservation before each bid | No bid could be signed unless five workers answer at that moment, and both `resending` tests failed |
| To sign again by itself | A process cannot tell whether the other's bid came before its own order or after. If after, it would overturn a saved amendment |
| The last grant inside each receipt | It would need the same reading of sheets after a restart, and a path for each party in a promise that many share |

## What it cost
There is a new request and a new reply, and a sheet in a bidder's journal says who chose its versions. Each call that chooses versions sends one small request to each operator for each
shard. It goes beside the sheet and takes two hops where a receipt takes three. After workers have restarted, the first bid takes two hops more, and up to 250 ms if others are silent.
With two silent and one restarted, so does each bid until the next window. A bid can be contested though the other process has only prepared, or has bid elsewhere.

A grant takes a sync at each worker, which all that wait together share. A worker has a new journal for each shard, of about 100 bytes a record: at most four for each party and 256 more, and one more for each party while it is written anew.

Preparing takes two more round trips for each shard in every window. Until then, and after another process has reserved, a bid cannot be signed unless five workers answer. So an agent that has been out of
reach since before it prepared for a window turns bids for it away.

## The other's bid was never saved
That left a wrong answer, which two tests showed as expected failures. Cheaters can hide a sheet that was never saved, so only the grant shows the other process, and it could be lost from sight in two ways.

**Behind a later range.** A worker showed only its last grant. Once the first process had reserved anew, or had restarted, that was its own, and a new process could not tell its folder's ranges from another's.
A worker now keeps the highest grants to two processes of each party, and `LastGrant` is answered with the highest to any but the sheet's signer. A process that finds an unsettled sheet asks in the signer's place,
and syncs what it is shown before it reserves (rule V6). Once the window is agreed, a rival's range contests nothing by itself, since the sheets that can count can all be read.

**With the disks.** A worker that starts now heeds a peer's report only once it has synced that peer's grants (rule W3, `worker::shard::grant_recovery`). So whatever ends the recovery of sheets also ends that of grants,
and there is no second quorum to wait for. A sibling hands them over, the witness watches their journal, and damage to it makes the disk count as old.
A worker recovers nothing for a round that opens after its start, so no range is granted for a round before it opens, or used in a later round than it was reserved for.

| what lost | why |
| --- | --- |
| To call every bid contested that the workers cannot vouch for | It would do that to each lone bidder after each restart |
| To wait for five peers' grants, apart from the reports | A worker that may go on with four peers would then have saved no bid |
| One mark for each folder | A copy of the folder would have it too |

**What that cost.**
- `Reserve`, `LastGrant`, the bidder's journal and the handover have new formats, and there are two new notes between counterparts.
- A worker's recovery takes one more round trip to each peer for every 2,048 grants, and a sync if any are new to it. That is repeated when a peer's own recovery moves on.
- A bid in a round whose listing is not known yet takes one more round trip, since its reservation now follows the listing. After a restart with unsettled sheets, the first reservation waits for one more and for a sync.
- A worker whose journal of grants is damaged or old now rebuilds, as it does for a journal of sheets. With two others away it waits for them, where it used to go on.
- An unsettled sheet in an open window is now contested after a restart whenever another folder has reserved since, whichever slots that one has bid in. A restored backup counts as another folder:
  nothing on it tells the processes that ran after it was taken from rivals, and they too may have signed a sheet that is hidden. A bidder that keeps to one folder is not affected.

## The tests
In `crates/client/tests/bidder/versions.rs`, `if_a_process_that_started_later_has_bid_meanwhile` and `even_unheard_by_a_process_that_has_only_prepared_for_another_window` fail without V4.
`a_process_that_has_prepared_for_this_window_is_told_that_it_is_contested`, the three that begin with `also_if`, and the agent's `a_bid_that_another_process_outranks_is_not_shown_as_saved` fail without V5.
The two about two cheaters and the one about a lone process guard against false alarms.
`even_against_an_unsaved_bid_after_every_worker_has_restarted` fails without the grants on disk.
`even_against_an_unsaved_bid_if_it_restarts_before_it_learns_the_fate` and `even_against_an_unsaved_bid_if_it_has_reserved_anew_since_it_signed` fail without V6 and the two marks.
`even_against_an_unsaved_bid_whose_range_the_workers_have_forgotten`, `even_against_an_unsaved_bid_whose_range_is_not_in_the_workers_backups`, `a_shard_that_moves_takes_its_grants_along` and
`a_disk_that_lacks_a_grant_does_not_pass_for_current` fail without the recovery of grants.
`a_lone_bidder_is_not_contested_by_the_later_ranges_of_its_own_folder` and `nor_by_another_folder_that_it_has_used_since_the_close` guard against false alarms.

## An independent attack
It came before the mend for unsaved bids, and found [a bid that was called saved and did not stand](459-two-processes-beyond-their-ranges.md) and [a false alarm](460-a-range-that-was-only-asked-for.md), and both are mended.
A saved bid of the other process is still found after three operators have replaced their workers' disks (`also_if_they_have_lost_the_disks_that_had_it`). By a reading, two cheaters cannot keep a sheet from its fate, and delay it by 250 ms and one reading of sheets at most.
