# After an early close or a revocation, a later sheet can count (finding 1427, no mend exists)

**How it showed.** The documents admitted it. It takes two cheaters and an honest worker that lags, and ends once the window is agreed or `admin revoke` has reported.

**Why it is not mended.** A sheet counts on three sightings, and a worker that has not heard of the change cannot refuse one. With more sightings, two silent cheaters and one slow operator could keep timely bids out. We found no rule that avoids both, and have not shown that there is none.

**A second, independent reading** finds the missing argument in [No rule keeps out every late bid](../1226-arguments-beside-the-rules.md#no-rule-keeps-out-every-late-bid). A worker learns of a change only by a message, which may be late, and a signature does not show when it was made. More sightings would only take more workers that lag.
`admin close` and `admin revoke` report success only once no later sheet can count, so for those two such a sheet came while the command ran.

**Test.** `a_revoked_partys_later_sheet_is_struck_from_a_sealed_book` (lab) shows where it ends for a revocation.
