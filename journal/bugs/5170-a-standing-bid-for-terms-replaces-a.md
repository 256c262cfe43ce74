# A standing bid for `terms` replaces a load's own reserve

**Open.** An independent test of the agent found it at f4d25702. Paths are under `crates/agent/src`.

**Wrong answer. P95, P6; "It leaves your own bids and withdrawals alone".** `verify/findings/clients/standing_bid_replaces_terms.py`.

A shipper puts a standing bid for `terms`, as a default for loads that have none, and gets 200. A load that was saved with a reserve of $400 is awarded at the default of $2,000.

**Cause.** `Market::to_place` in `model/standing/choosing.rs` looks only at the round's bids, and a load's terms are not among those. The page hides such inputs (`with_posting`), but `read_terms` in `api/standing.rs` takes them.
Read, not run: it also replaces terms that were amended in an earlier run, and each run counts as one with changed terms.

**Shown** 3 of 3. **Control:** the same reserve, given by hand in the auction, is left alone.

**Proposed mend.** Place none where the load has terms. Or refuse such a standing bid, and hinder those that exist.
