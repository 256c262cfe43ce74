# After `disown`, a standing bid wins what the folder had withdrawn or dropped

**Open.** An independent test of the agent found it at f4d25702. Paths are under `crates/agent/src`.

**Wrong answer. P548, P550, P95, P226.** `verify/findings/clients/disown_revives_standing_bid.py`, also with `--drop`.

A carrier that misses its phone runs `withdraw-all` at the office, removes the phone, and disowns it. The office's standing bid then bids again by itself, confirms, and wins.
With `--drop`, an offer that the office had dropped is confirmed, and won. `disown` has no note. The manual says only that the bids are void, and to send them again.
P551 does void the withdrawal. But nobody has asked for the new bid.

**Cause.** `Bidder::disown` in `driver/sending.rs` wakes the standing bids. `Counted::has_floor` and `latest_bids` pass over disowned sheets, those of this very folder too.
Read, not run: a `fleet` by hand is void as well, so they bid with no limit on trucks.

**Shown** 3 of 3, and 2 of 2 with `--drop`. **Control:** the removal alone.

**Proposed mend.** Send this folder's floors, withdrawals, drops and fleet again before the standing bids look. Or place nothing more in a disowned window.
