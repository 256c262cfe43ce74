# `replace-code` shut out the devices of 8ac24a05 (finding 1902)

**Found by** an independent test of later keys and the rolling upgrade, at b3aff165. It came with the mend of 1430, and was never released.

**How it showed.** After `account replace-code`, an agent of 8ac24a05 ended with "this device has been removed from its account", although it was still listed.

**Cause.** The pad of a device's secret covers the record's devices. The old release takes the new recovery key for a device without a name, and the new one left it out, so they derived different pads.

**Mend.** Since 23286f18, `sealing_context` lists the devices as the old release sees them. The new code itself works only in the release that can make one: the old `account recover` refuses it.

**Test.** `a_device_that_takes_a_new_recovery_key_for_a_device_still_opens_its_record` (client).
