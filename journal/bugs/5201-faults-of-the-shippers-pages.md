# Faults of the shipper's pages

**Open.** An independent test of the pages found these at f4d25702, and reproduced each. None has a test yet.

## 4. My loads: the third amendment ends a load without warning.
- Steps: Post a load that repeats until 1 February. Use Amend terms in three of its auctions.
- Expected: The page says that this is the load's last auction. Only the manual has that rule.
- Got: "Load W-3 is saved. You may go offline", and the row says "It runs until Feb 1, 2027". It expired at that round's close.

## 5. Awards: the winner's contact is unreadable on a laptop.
- Steps: With carriers that have accounts, open Awards in a window 1280 pixels wide.
- Expected: A readable name, phone and e-mail.
- Got: The column "With" is 51 pixels wide, and breaks every three to five letters: "555- / 019 / 9", "ana / @ort / iz.ex / ampl / e". One award is up to 750 pixels tall. At 1366 pixels it is still 435.

## 6. My loads: the Status column covers the reserve.
- Steps: At 1280 pixels, post PO-2027-0412 from Philadelphia, PA to San Bernardino, CA.
- Expected: The reserve is visible.
- Got: The whole Terms column lies hidden under Status, and nothing shows that the table scrolls. With shorter texts it is cut to "$2,000." and "48 hour".

## 9. My loads: on return, winners are numbers.
- Steps: Stop the agent, and let a load be won and one more round pass. Start the agent and open the page.
- Expected: "winner Ortiz Trucking".
- Got: "winner carrier-100000" and "backup carrier-100003", until Awards has been opened.

## 10. Upload loads: rows that were passed over are hard to tell.
- Steps: Upload a file of 30 in which 11 loads have ended. Upload it again when all have ended.
- Expected: A list of the rows that are not sent, and a question that counts only the others.
- Got: "Send 30 loads to round 5?", with passed-over loads as the preview's samples. The result names three "and more". The last upload ends in "0 of 0 rows saved". A load that is being cancelled, and may still be awarded, is said to have "ended".
- Also: Expired loads cannot be tendered again from a file on the page, even with a higher reserve. Each needs its own Post again.

## 12. My carriers: in the demo, Find finds nobody.
- Steps: Run the demo as shipper-0 and make a network. Search for "Harrowgap", which has just won a load, then for "carrier-1", then for nothing.
- Expected: Carriers to add.
- Got: "No carrier matches" each time. Carriers without accounts can be added only by a file that has "carrier-1" in it, which the page does not mention.

## 13. Awards: the carrier to call is unclear.
- Steps: Under freight_confirmed, let the first carrier drop a load and the second win it. Under freight, look at an award with a backup.
- Expected: The winner's contact comes first or is marked. The backup, which the manual calls "the carrier to call", has a contact.
- Got: "With" listed the carrier that dropped the load first, once with its phone, and marks neither. The backup has no phone or e-mail.

## 14. My loads: messages stay wrong after an outage.
- Steps: While the operators are down, post one load and cancel another. Start the operators.
- Expected: The messages follow what happened.
- Got: Both were saved, but the form still says "is not saved yet". The list still says "The cancellation is not saved yet… send it again", and the row has no Cancel button.

## 15. Post a load: some raw errors remain.
- Steps: Post with a reference of spaces only. Post with the reference "cancel". Post with "from round" above "to round".
- Expected: Plain words.
- Got: "404 Not Found; /openapi.json lists what can be asked", "this request has no option unchecked; it takes none", and "first_round is after last_round".

## 16. Change: a close wipes the form and gives wrong advice.
- Steps: Press Change on a load that runs once, type a new reserve, and wait until its round opens.
- Expected: The reserve is kept, or the page points to Amend terms.
- Got: The form is emptied, and says that the load "can no longer be changed", although Amend terms is offered in its row.

## 17. Post a load: two likely slips pass without a question.
- Steps: Post po-4711 after PO-4711 was awarded. Post a load with pickup on 11 January that repeats until 1 June.
- Expected: A question, as for a repeated reference or a past date.
- Got: Both are saved at once.
