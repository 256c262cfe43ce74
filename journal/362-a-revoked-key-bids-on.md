# A revoked key bids on (finding 62)

This is open. A sheet that is signed after its key's revocation, and that all honest operators refuse, counts in the two open rounds through one cheater's book. Nothing shows when a sheet was made.

The test `one_cheater_cannot_put_in_a_sheet_that_a_revoked_key_signs_afterwards` shows it, and is expected to fail.
