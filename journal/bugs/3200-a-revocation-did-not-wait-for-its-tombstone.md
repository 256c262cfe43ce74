# 3200. A revocation just after a start did not wait for its tombstone

**Seen.** `no_snapshot_brings_a_revoked_token_back` failed once in CI: a snapshot of the folder let the revoked token in. With twelve copies at once it failed 27 times of 60.

**Cause.** Traces of four failures were alike. The agent had just started, and had not reached the operators. It then answered the revocation at once, where otherwise it waits up to 3 s for the tombstone to be saved.
The tombstone was late for its round, and the agent paused for a heartbeat before it tried again. Two more rounds were closed by hand within that pause, and the agent was stopped. So the operators never had the tombstone.

**Mend.** A revocation always waits, and a late tombstone goes into the next window as soon as that opens. The unchanged test then passed 48 times of 48.

A removal that cannot reach the operators before its folder is lost can still come back, as [2300](../2300-a-sheet-can-replace-a-series.md) says.
