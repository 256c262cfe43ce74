# Replayed views counted as failed (finding 153)

**How it showed.** In a simulated storm, the power of all seven control nodes was cut after the log had passed sixteen views without a final block. All came back, and the log stood still for 108 s more.

**Cause.** A restarted engine enters again each view that its disk has. The node had work, which was its own announcement, so its pacemaker took each for a view that had failed, and doubled the timeout eight times.
Wary voting then had to sit out two views at that timeout.

**Mend.** A view that is no higher than the highest vote on the disk is entered without counting the one before as failed.

**Tests.** `views_that_are_replayed_from_the_disk_do_not_lengthen_the_timeout` in `consensus`. `a_power_cut_needs_nobody_if_all_come_back` in `control` showed it, and now bounds the wait. It meets such views only under some schedules.

**Cost.** None.
