# A saved withdrawal lost to a version that had jumped (finding 173)

**How it showed.** An independent tester of the clients ran a command and an agent of one party side by side, with no fault and no cheater. The agent bid while the command prepared an upload.
Later, when the command had ended, the agent withdrew. The withdrawal was reported as saved, and the uploaded bid won.

**Cause.** The command reserved its range first, and took its party's sheets back afterwards. It so found a version of the agent's, above its own range. It took that for one that a caller had given, and jumped by up to 2^32, past the ranges that
the next processes would get. The agent had taken sheets back once and never did so again, so it did not learn of the jump.

**Mend.** A process that takes back a version above its range gives that range up, and reserves anew before it signs. Only a version that is above the new range too can be a caller's.

The tester named a sibling, which a test confirmed: a version that the caller of another process really gave outranked a later amendment in the same way. So a process now takes its sheets back again whenever another has reserved since it last did,
and reserves before it signs a given version that could lie above a range. Only the library lets a caller give versions. Nothing can show the other a sheet that is on its way, or that cheaters hide: that is [finding 249](549-a-given-version.md).

**Tests.** `a_process_that_finds_a_later_ones_sheet_stays_below_the_next_range` and `a_process_that_has_prepared_goes_above_a_version_that_anothers_caller_gave_since`, in `crates/client/tests/bidder/taken_back.rs`, fail without the mend.

**Cost.** A lone process pays nothing. One that takes over from another reads its sheets once more, and may reserve twice. From then on it reads them once in each window. A given version above 65,535 waits for a reservation.
