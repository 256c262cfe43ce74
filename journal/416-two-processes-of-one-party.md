# Two processes of one party (finding 116, open for one kind of unsaved bid)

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
In that case, and for a sheet of an earlier process on the same folder, the process reads its party's sheets from five operators.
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

## What is open
All of these must hold. A process misses another's reservation. The other signs a bid that is **never saved**, and that reaches none of the five operators who are asked later, or only cheaters among them.
The grant is then lost from sight: the honest workers that gave it and answer have since lost their disks, gone back to old ones or passed the shard to a sibling, or the first process restarts or reserves anew before its own sheet has a fate. The first process's bid in that slot is reported as saved, and the other's
can still stand. Its sender was last told that it may yet count.

To call every such bid contested would do that to each lone bidder after each restart. Keeping grants on disk has closed the case of a worker that only restarts.
What is left to try is to recover them from peers, as books are, and to have a process settle the rivals of its pending sheets, durably, before it reserves anew.

## The tests
In `crates/client/tests/bidder/versions.rs`, `if_a_process_that_started_later_has_bid_meanwhile` and `even_unheard_by_a_process_that_has_only_prepared_for_another_window` fail without V4.
`a_process_that_has_prepared_for_this_window_is_told_that_it_is_contested`, the three that begin with `also_if`, and the agent's `a_bid_that_another_process_outranks_is_not_shown_as_saved` fail without V5.
The two about two cheaters and the one about a lone process guard against false alarms.
`even_against_an_unsaved_bid_after_every_worker_has_restarted` fails without the grants on disk.
`even_against_an_unsaved_bid_whose_range_the_workers_have_forgotten` and `even_against_an_unsaved_bid_if_it_restarts_before_it_learns_the_fate` are expected to fail.

## An independent attack
It found [a bid that was called saved and did not stand](459-two-processes-beyond-their-ranges.md) and [a false alarm](460-a-range-that-was-only-asked-for.md), and both are mended.
A saved bid of the other process is still found after three operators have replaced their workers' disks (`also_if_they_have_lost_the_disks_that_had_it`). By a reading, two cheaters cannot keep a sheet from its fate, and delay it by 250 ms and one reading of sheets at most.
