# One false piece stopped results for up to an hour (finding 70)

## How it showed
A cheater offered a worker that was behind a record of 256 pieces, and sent no more. With the other cheater silent, a rule with state got its next result
508 s after the network was whole, or 3,584 s after a longer outage.

## The cause
The worker heard one peer at a time, and waited for it 2 s for each piece that it had announced, times the laps so far. Laps counted while nobody offered anything.

## The mend
A false first piece is now [refused at once](369-a-false-record-took-gigabytes.md). That still leaves a cheater who sends the true pieces slowly, and no timeout
for a piece helps against that. So after 2 s another peer is asked as well, and up to three copies are under way, of which one is honest.
A copy is given up only if its peer falls silent, and laps no longer lengthen that time. Each peer has its own queue of pieces, so none can crowd out another's.

## The tests
In `lab/tests/records`: `one_false_piece_does_not_hold_up_the_next_round`, `nor_does_it_after_a_longer_outage`, and
`two_cheaters_that_drip_a_long_record_hold_a_new_disk_up_for_seconds`.

## What it cost
A record that takes over 2 s to fetch is fetched up to three times side by side, which takes that much more bandwidth and scratch space. Only one copy is decoded at a time.
Two cheaters can still add 4 s to each record of several pieces, since a worker does not remember them from one record to the next.
