# After a refounding, a kept award's proof matched no record

**Found by** an independent test of the clients.

**How it showed.** `verify --record` called the earlier record another cluster's, and with the later one said that the proof might be forged.

**Cause.** A proof names the cluster that gave it out, and the command demanded that very cluster's log. The voucher is in its ancestor's.

**Mend.** An ancestor's record is taken too. For a record that begins after the round, the message says to use an earlier one, or that the round is void.

**Test.** `a_kept_award_is_found_in_a_record_from_before_the_refounding` in `crates/cli/tests/cluster/disaster/telling.rs`.
