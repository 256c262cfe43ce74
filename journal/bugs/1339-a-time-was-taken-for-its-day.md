# The awards' `from` and `to` dropped a time and its offset

**Found by** an independent test of inputs.

**How it showed.** A local timestamp gave 200, and missed an award that lay between the two.

**Cause.** The parser of dates accepts a time after the day, and ignores it.

**Mend.** A day with a time gets 422, which says how to write it.

**Considered.** To honour the time would narrow, in silence, the lists of programs that send midnight for a whole day.

**Test.** `a_time_is_not_taken_for_its_day` in `crates/agent/src/awards/tests.rs`.
