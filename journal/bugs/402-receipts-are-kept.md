# A bidder's receipts are kept

**How it showed.** The guide says that a bidder's folder has every sheet with its receipts. A reading of the client showed that they were destroyed 1,000
rounds later, which is under 17 hours with a round a minute. Receipts are a bidder's proof, and cannot be had again.

**Cause.** The default of `Config::keep_rounds`, which the commands and the agent do not change.

**Mend.** The default keeps every round. Only made-up bidders, in the demo and under load, still prune.

**Test.** `a_folder_keeps_its_sheets_and_receipts_however_many_rounds_follow`, in `crates/client/tests/bidder/main.rs`.

**Cost.** The folder grows by one journal for each round, as the agent's archive does.
