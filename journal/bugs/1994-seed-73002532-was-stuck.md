# 1994: Seed 73,002,532 was stuck (open)

**Found by** a sweep of the simulator's seeds at 9dc595e5.

**How it shows.** With four operators, one worker stayed at `serving 0 of 1` long after the last fault. Rounds went on, and no bidder waited.

**Cause.** Not known. The seed draws this schedule only at that commit, and no test shows it.
