# Each operator's receipts have their own room

**How it showed.** One cheater padded its receipts, and had each name its own next incarnation, so that it voided itself and the next was wanted too. Ten
bids left 348 MB in the bidder's folder. A full disk ends all bidding.

**Cause.** The client checked every receipt that might count for a pending sheet, and wrote each valid one down whole. The signer chooses how long they are,
and how many.

**Mend.** Each sheet gives each operator 8 KiB in its round's journal. A receipt that does not fit counts, and is not written down. A new process counts what
is in the journal already. The bound is on bytes, and not on a receipt's shape, since an honest one may name sheets that this process does not know.
Besides, at most four of an operator's receipts for a sheet are checked until the sheet is next due to be sent.

**Tests.** `crates/client/tests/bidder/padded_receipts.rs`: long receipts, many receipts, and the work of checking them.

**Cost.** The folder may lack a cheater's receipt among the five that saved a sheet.
