# What is pending when an account's key changes is never sent (finding 1904, open)

**Found by** an independent test of later keys and the rolling upgrade.

**How it shows.** A withdrawal is `pending` in an outage, and the recovery code is replaced or another device is removed. The agent comes back with the new key while the round is open. The withdrawal stays `pending` until the close, is then refused, and the bid wins.
The status is true throughout. A repeat under the same `Idempotency-Key` stays pending too; one without a name is saved at once. A load whose posting was pending has lost its round in the same way.

**Cause.** The former key's party seals strike the sheet, and nothing signs its rows again under the later key.

**Why it is open.** There was no time for an attempt, and signing again at the start would be wrong. A later key's versions outrank the former key's, so an old row could replace what the owner has saved since.
The client must first know that the seals have struck the sheet, and must never sign again a thief's sheet that it took back from the operators.

**Test.** `a_device_that_stays_sends_what_was_pending_when_the_key_changed` (client) is expected to fail. It first checks that the withdrawal counts if the key stays.
