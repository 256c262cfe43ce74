# Versions are reserved, and follow no clock

**How it showed.** A cheater hid a sheet that was never saved. The bidder lost its folder and amended that bid, the amendment was saved, and the older bid
stood. It took a new machine whose clock was 5 s slow, or 30 earlier commands in the window, each of which had added up to a second to the versions.

**Cause.** A new process took its versions from its clock, and from the sheets that it was shown.

**Mend.** Two processes that have the same empty disk and hear the same answers cannot be put in order. So the earlier one has to leave a mark with honest
operators before it signs. It now has five workers grant it a range of versions, and they grant only rising ones: rules V1 to V3 of
[the protocol](../../docs/protocol/inputs.md#versions), in `protocol::versions`. A range begins with a height of the log, so workers need not write it down: one
that has restarted grants only heights that its earlier incarnations never saw.

Two other ways lost. The operators' clocks would need a wait for their skew before each first bid, and a timer would still decide. An empty sheet as the
mark would take from the party's quota at each start, and would put idle bidders into the record.

**Tests.** `crates/client/tests/bidder/versions.rs`: wrong clocks, 30 earlier processes, a backup of the folder, restarts of all workers, quorums that
share one honest operator, and cheaters that name the highest numbers. The planted bug `reserved-below-start` has a worker forget its start.
All seven fail if every process takes the same range. The two with restarts also fail with the planted bug, and the last if a reservation's signature goes unchecked.

**Cost.** There is a new request and a new reply. A process takes two round trips for each shard before its first bid there (now [in each window](416-two-processes-of-one-party.md)), at the same time as it fetches
the listing and its pad keys. A worker keeps about 100 bytes for each party in each shard. One process can amend one slot 65,535 times in a window.

**What stays.** A caller of the library that gives a version of its own, above the reserved ranges, answers for that slot as before.

**An independent attack** broke it twice: with [a replaced worker](409-a-replaced-worker-granted-versions.md), which is mended, and with
[two processes at once](416-two-processes-of-one-party.md), which is mended for every bid that was saved. A reading found no way for two cheaters to stop a reservation or to use up the versions,
and none for a worker to come back under an incarnation in which it has granted, short of old disks at both it and its control node.
