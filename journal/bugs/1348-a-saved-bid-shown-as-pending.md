# After a device's removal, its saved bids were shown as pending

**Found by** an independent test of the phone's page.

**How it showed.** A bid was saved, and the account was recovered on another phone with all others shut out. That one showed "pending, 0 of 5 receipts", and the bid won.

**Cause.** A folder calls a sheet saved only on five receipts, and a new one must ask for them again. Operators gave a replaced key none until the close, since their party seal might lack the sheet.

**Mend.** An operator gives the receipt if the sheet is in its book and in a party seal that the log has. Such a sheet is never struck, so the receipt means what any other does. Which sheets count has not changed, and older clients take these receipts.

The model of receipts needed no change. Its party seals all lack the sheet, which is the only way for one to be struck, and there the rule is as before.

**Test.** `a_revoked_party_gets_receipts_again_for_a_sheet_that_the_party_seals_have` (intake).
