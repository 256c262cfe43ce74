# Another webhook address loses `bids.lost`

**Open.** An independent test of the agent found it at f4d25702. Paths are under `crates/agent/src`.

**Other broken promise. P303, P219.** `verify/findings/clients/lost_bids_lost_with_the_address.py`.

A receiver is down while a round is decided. It comes back on another port and sets the webhook, as `haul.py` does. It gets the award, and never the notice, though the agent ran throughout.

**Cause.** `untold` is local to `tell_of_lost_bids` in `api/serve/webhook/notices.rs`, which starts anew at any change of the endpoint.

**Shown** 3 of 3. **Control:** the same port.

**Proposed mend.** Keep `untold` in `announce`.
