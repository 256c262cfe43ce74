# 1899: `up` refused a folder of the previous release

**Found by** the phone's test of format 12, before any release had the bug.

**How it showed.** `bulkhead up` with the same rule said that a deployment has that name already.

**Cause.** `up` and `demo --serve` repeat their deployment at each start, and named this release's new circuits in it.

**Mend.** Both keep the circuits that the deployed rule began with.

**Test.** `crates/wasm/browser/formats.test.js`.
