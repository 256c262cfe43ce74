# A revoked key bid on (finding 62)

## How it showed
A thief signed an amendment after the key had been revoked, and all six honest operators refused it. It counted through one cheater's book, and replaced the owner's saved bid.

## The cause
In the rounds that are open at a revocation, the party's sheets must stay good, since some may be saved. Nothing showed whether a sheet was made before the revocation or after it.

## The mend
That of [361](361-a-late-bid.md). An honest operator signs no sighting of a new sheet once its ledger has the revocation, and no book is acked with a sheet that lacks three.

A sheet that an honest operator took before it saw the revocation can still count, as a saved one must.

## The test
`cheaters_cannot_put_in_a_sheet_that_a_revoked_key_signs_afterwards`, with one cheater and with two. It fails with the planted bug `unsighted-sheet-fetched`.

## What it cost
See 361.
