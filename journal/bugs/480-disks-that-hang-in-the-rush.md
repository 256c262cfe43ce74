# Disks that hung through the rush stopped all bidding, and moved no close (finding 180)

## How it showed
An independent tester of the core froze three operators' disks from 10 s before a close until 3 s after it. A bid that was given 9 s before the close waited, was refused as late, and
the dearer carrier won. One frozen disk beside two dead operators did the same. Nobody cheated.

## The cause
A heartbeat said only that its sender had recovered and was running. That was enough while a sheet needed no disk to be sighted and booked. Since [grants are synced](416-two-processes-of-one-party.md) before they are
answered, a process that has not reserved its versions cannot even sign. [Finding 182](482-no-common-range.md) has the same cause.

## The mend
A heartbeat now says when its sender last was *able* to take a bid, and an operator is in touch only while it knows of five that were able within 2 s (rule O1, `intake::ability`).
A worker is not able before it grants versions, while a grant waits for its disk, or once a commit has waited for 2 s. A commit has that allowance since its sheets are booked meanwhile.
Each second of the rush but the last has a commit, if need be an empty one, so a hang shows although nobody bids until the last moment.

An operator need not be among the five, so one or two bad disks suspend nobody. Each speaks only for itself, so with five honest operators able, nothing that cheaters say makes an outage.

| what lost | why |
| --- | --- |
| No heartbeats while a disk hangs | They also carry the clocks and the denials that keep cheaters from making up an outage |
| The oldest flush of the whole process | That may be a large record's, which holds up no bid |

## What it cost
A heartbeat has two more fields. An idle shard makes up to 14 small syncs in its rush. A close now also moves if three operators' disks take over 2 s for a grant, or over 4 s for a commit. Beside two cheaters that fall silent, one such disk is enough.
A shard waits, where it used to close with nobody able to bid, while only five workers are up and one of them grants nothing.

A hang is timed from the first write that meets it. So if nobody bids until the last 0.7 s, a hang that began less than 4 s before the close could still move nothing. That became [finding 237](537-a-hang-in-the-last-seconds.md).

## The tests
In the lab's `outages`, `disks_that_hang_through_the_rush_move_the_close`, `so_they_do_if_nobody_bids_until_the_last_moment` and `a_grant_that_waits_for_the_disks_for_three_seconds_moves_the_close` fail without the mend.
`two_disks_that_hang_move_nothing_even_with_two_cheaters` and `nor_do_seven_that_are_only_slow` guard against needless moves. The intake's `unable` has workers that do not grant yet, and cheaters that deny it.
