# What is pending when an account's key changes is never sent (finding 1904)

**Found by** an independent test of later keys and the rolling upgrade.

**How it showed.** A withdrawal is `pending` in an outage, and the recovery code is replaced or another device is removed. The agent comes back with the new key while the round is open. The withdrawal stays `pending` until the close, is then refused, and the bid wins.
The status is true throughout. A repeat under the same `Idempotency-Key` stays pending too; one without a name is saved at once. A load whose posting or terms were pending loses its round in the same way.

**Cause.** The former key's party seals strike the sheet, and nothing signs its rows again under the later key.

**First mend.** The fifth party seal settles for good which sheets are struck. From then on a worker refuses such a sheet with a final reason, which clients of the last release know too.
So the list and a repeat say `refused` as soon as the device is back, and its owner can send the rows anew before the close. No sheet's fate changes, only when it is told, so no model was changed. A revoked party can send nothing anew, and is answered as before.

The name is not freed. A repeat would then make a new sheet, and could undo what was sent after the refusal, both against P86. The refused repeat says to use another name.

That sent nothing again unasked, so the bid won if nobody looked before the close.

## A mend that was undone

In commit 7fa5e90c a background task signed again what its folder had signed under a former key. It first read the party's sheets from five operators, and left out each row that had a higher version.
The test below passed. An independent test of that mend then found these, each in every run:

| finding | what happened | cause |
| --- | --- | --- |
| 1981 | One device's older amendment suppressed another's later withdrawal, in silence | A row that is signed again passes for a later decision |
| 1982 | A repeat on another device revived a withdrawn bid | A request with a row left out is not recognised |
| 1983 | Commands ended before the task had signed | None awaited it |
| 1984 | A named repeat said `refused`, and the bid won | Its tickets followed the struck sheet |
| 1986 | A named posting stayed with its struck terms | Terms alone were not signed again |
| 1987 | A restored folder held a load | The new sheet lacked the loads' mark |

1981 and 1984 are false answers, where the bug gives only true ones, so we undid it.

## The mend

Rule R8. The bidding machine signs the struck sheet under the next key, with the same versions and salt, and settles the old sheet only then. Each of the six findings came of making a new decision in the place of an old one:

| finding | why it cannot recur |
| --- | --- |
| 1981 | The copy keeps its versions, and so its place among the party's decisions |
| 1982, 1987 | It keeps its salt, and so its tag |
| 1983 | The old sheet is pending until the copy is |
| 1984 | Tickets follow a sheet's successor, and the journal keeps the link |
| 1986 | The whole sheet is copied, whatever its rows |

The same versions make equivocation the danger. The values are therefore moved from one pad to the other, and not made anew, since a commitment would get another nonce.
Our first plan signed under the present key. But after two changes, one copy of the folder may have saved the sheet under the key in between. So the sheet goes through every key in turn.

**Cost.** One more sheet, one reading, and a fetch of pad keys. A sheet with secrets that has missed two changes is refused as before, since nobody gives out the pads of the key in between. Withdrawals have no secrets.

**Tests.** `a_device_that_stays_sends_what_was_pending_when_the_key_changed` and the four after it (client), and the model `disowning`.
