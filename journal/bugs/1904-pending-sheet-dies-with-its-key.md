# What was pending when an account's key changed was never sent (finding 1904)

**Found by** an independent test of later keys and the rolling upgrade.

**How it showed.** A withdrawal was `pending` in an outage, and the recovery code was replaced or another device removed. The agent came back with the new key while the round was open. The withdrawal stayed `pending` until the close, was then refused, and the bid won.
A repeat under the same `Idempotency-Key` stayed pending too. A load whose posting was pending lost its round in the same way.

**Cause.** The former key's party seals strike the sheet, and nothing signed its rows again under the later key.

**Mend.** Rule V8, in `client::stranded`, so the agent, the commands and the phone all have it. A process signs again what its own folder has signed under a former key, if that has no quorum of receipts. A posting gets its terms again.

| danger | what prevents it |
| --- | --- |
| An old row replaces what the owner has saved since | It first reserves, and reads the party's sheets from five operators. It leaves out each row that has a higher version, in the same step that signs |
| A thief's sheet gets the new key's signature | Sheets that were taken back from the operators are never signed again |
| Each start signs it once more | The new sheet is such a higher version |
| The request's repeat tells of the struck sheet | The name passes to the new sheets, and is synced with them |

The first plan was to learn from the log that the seals had struck the sheet. That is not needed: if the old sheet counts too, the new one says the same.

**Cost.** The rows count twice against a strict quota, and if they do not fit they stay pending. So do sheets whose versions a caller gave, since that caller answers for them, and all sheets under protocol 12, where a later key cannot sign.

**Tests.** `a_device_that_stays_sends_what_was_pending_when_the_key_changed` and `accounts::stranded` (client).
