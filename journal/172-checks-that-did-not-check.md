# Checks that did not check

An independent check found four checks that could pass, or end, without checking. Each was first seen to miss its case.

## `bugs.py --within` passed on no bug
If the copy's first build took all the time, it printed "0 of 0 bugs caught" and succeeded. Failing then would make CI red on any slow machine, with nothing
wrong. So the deadline does not hold for the first bug of the first copy. A slow machine now takes longer, and tries one.

## The test of a late bid passed if the bid counted
It allowed that a slow machine might still have the window open. With the player changed to send that bid at once, so that it counted, the test passed.
Now the bid may count only if bidders were told of a close after it was due, and the same change fails the test.

Our first mend also asked that this very sheet be refused as late, and failed on the sound system. The bid never reaches an operator: its client has read
the round's results by then, and turns it down. The old test had been passing on *other* sheets that happened to be late. So this test shows that
the bid is out and that its sender is told. The operators' refusal is left to the tests of `intake` and `worker`. The client's reason, "round 0 has no auction 0", is a poor one.

## `far-kills` ended before its last fault
Its last kill came 3 s after the last close, and since wide gates `lane` is done in about one. With a small load it said "only 3 of 4 faults struck", and its history was never checked.
We could have had the lab wait for its faults, but a fault on a finished run tests nothing. So it has a third round, with its old faults at their old
times, and two more kills in that round's computation. A test now asks that no schedule of `lane` has a fault a second or more after its last close. That found three more at
risk (`far-liar-and-wipes`, `far-pools-lost`, `far-blackout`), and each got one more round. All four kept all 19 rules with the small load. They were not run at full size.

## `timely` excused half of a short window
The promise excuses a round's last second. At the real pace that holds 2% of the sheets, but a window of 15 s squeezes the whole rush into it, and a run
with 37% of its sheets late passed.
- Scaling the second with the window gives 25 ms, which no bid 30 ms from the operators can meet.
- Playing the rush at its real pace takes windows of 60 s, and four times as long.
- So the last second now excuses at most a tenth of a round's sheets, or five. A doctored run with 37% late breaks the rule.

With the small load at 60 ms, 1% to 4% of a run's sheets were late. Thirty rounds of the soak, whose window is 1.5 s, broke the new rule once on a busy machine: 52 of
354 sheets in one round. We left the limit as it is. It is a rule of speed, with its own exit code, and full loads on a busy machine will break it more often than before.

## The chart
It gave the wait at 60 ms, and below it the processor time of other runs, at full speed with no delay, which use far fewer gates. Now each row has the
cost of its own runs. With two operators dead, 1.22 s costs 208 s of processor time and 593 MB, where 2.66 s cost 86 s and 150 MB before wide gates.
