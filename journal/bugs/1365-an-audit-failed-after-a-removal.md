# A live audit failed once a device had been removed (finding 1365)

**How it showed.** An independent test of governance found it. `audit --live FOLDER` exited with 1 on a sound cluster.

**Cause.** It made its configuration anew from the folder's present key, and so dropped the former ones. Nor did it fetch the new key for a device that had not heard of the removal.

**Mend.** It keeps the folder's whole configuration, and follows a change of key as `bidder` does.

**Test.** `every_device_can_audit_after_another_is_removed` (cli).
