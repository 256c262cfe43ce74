# 1897: The old version's retirement holds loads beyond one quota

**Found by** an independent test of the mends. The mend of [1731](1731-one-load-under-two-versions.md) brought it in.

**How it shows.** One folder had 600 loads for a later round of the successor. The old version was retired, and 314 were held until their shipper resumed them.

**Cause.** As in [1895](1895-transfers-need-the-old-quota.md). Transfers are also put off until they are due, and a retirement leaves one round for them.

**An attempt, undone.** The handover of [1895](1895-transfers-need-the-old-quota.md) mended this while the agent ran, but let a load be awarded twice.

**Test.** `the_old_versions_retirement_holds_no_load` (cli) is expected to fail.

**Since mended.** A rule's version now belongs to a round ([2280](../2280-a-version-belongs-to-a-round.md)), so nothing is transferred, and no version is retired.
