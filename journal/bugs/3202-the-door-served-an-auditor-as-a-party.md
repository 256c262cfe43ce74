# 3202. The door served an auditor as a party

**Seen.** `an_operators_key_reads_the_log_and_has_no_other_power` failed: after 32 s, an operator's key had the results that it had asked to watch. No release had this.

**Cause.** A link's task checks what its key may ask. The door does not, since a link used to reach it only after a sheet or a party's probe. Silent links then came to be handed to the door too, an auditor's among them.
The results were no secret from an auditor, but the door also takes sheets.

**Mend.** Only an admitted party's link goes to the door.
