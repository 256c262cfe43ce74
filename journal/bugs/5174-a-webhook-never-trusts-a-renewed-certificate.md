# A webhook never trusts a renewed certificate

**Open.** An independent test of the agent found it at f4d25702. Paths are under `crates/agent/src`.

**Hang, until the agent is restarted. P218, P220.** `verify/findings/clients/webhook_keeps_old_trust.py`.

A receiver's self-signed certificate is renewed, and the new one is put into `SSL_CERT_FILE`, as the API's description asks. Every attempt fails with `UnknownIssuer`, also after the webhook is set again.
Awards and offers wait behind it. Nothing says to restart.

**Cause.** `Sender::begin` in `api/serve/webhook.rs` reads the roots once, and an equal endpoint keeps its `Sender`.

**Shown** 3 of 3. **Control:** the file has both certificates from the start.

**Proposed mend.** Drop `secure` after a failure to connect.
