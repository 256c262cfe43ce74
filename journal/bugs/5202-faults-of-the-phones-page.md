# Faults of the phone's page

**Open.** An independent test of the pages found these at f4d25702, and reproduced each. None has a test yet.

Each was reproduced on the page, 390 pixels wide. The most harmful come first. In 1 to 3 the account has a second device, such as an office computer. With one phone alone, every offline withdrawal was reported truly.

## 1. An offline withdrawal vanishes without a word if another device has changed that bid

Steps:
1. Bid on a load from the phone, and wait for "saved". Take the phone offline.
2. Change the bid on that load from the office.
3. On the phone, press Withdraw. It says "Not saved yet: 1 change". Close the tab.
4. Go online and open the page, before the close. Then let the round close.

Expected: the withdrawal counts, or a red notice says that it did not, while there is time to send it again.

Got: no notice, before or after the close. The page says "Your bids: 1 saved", and the row says "sealed on another device, saved". Nothing shows that a withdrawal was ever made. The carrier won the load, although the withdrawal was its last word. It is just as silent if the office's change comes after the withdrawal.

## 2. An offline Withdraw or Confirm is still lost once another device has sent something

Steps:
1. Bid on a load from the phone. Bid on a different load from the office.
2. Take the phone offline, and press Withdraw. It says "may not be sent yet. Keep this page open."
3. Keep the page open, and stay offline for 25 seconds.
4. Go online again. Or close the tab, go online and open the page.

Expected: the withdrawal is sent when the signal is back, as it is with one device. If it is not, the page says so on return.

Got: after 20 seconds the page gives up, with "Nothing was done, because too few operators answer". It does not try again. If the tab is then closed, the next visit says nothing of it. The bid stood, and won. A Confirm goes the same way: the offer was dropped at the close. An outage of 5 seconds is survived.

If the tab is closed within the 20 seconds, the next visit says only "The page was closed before your change of 1/10/2027, 5:19:49 PM was answered. It may not have been sent, so check it." It names neither the load nor the action, and the withdrawal is not sent.

## 3. A withdrawal that counted is said to be unsaved

Steps:
1. Bid on a load from the phone, low enough to win. Go offline, press Withdraw, and close the tab.
2. Bid on a different load from the office.
3. Open the page online. Let the round close, and open the page again.

Expected: "withdrawn, saved". The office never touched this load. At the latest after the close, the page says that the withdrawal counted.

Got: the withdrawal counted, and the load was not awarded. But the page says "The withdrawal of your bid ... may not count. Another process of this party has taken higher versions, so any bid of its own in the same slot stands instead; send this again." It says that after the close too, and in the next round. Results says "1 bid of yours not saved", and "withdrawn, contested".

## 4. A Drop that came too late is reported as a refused "confirm"

Steps: under freight_confirmed, confirm an offer and wait for "saved". Go offline, press Drop, and close the tab. Open the page after the close.

Expected: "Your drop did not count. You have this load."

Got: "Your bid in auction 0 (confirm, slot 0) of round 2 is refused. The window closed before the sheet was saved, and the sheet is not in the agreed set." A late Confirm gives the very same words. The carrier reads that its confirmation failed, while it has won the load and must haul it. Only "New for you" shows the award. Results says "1 bid of yours not saved" above rows that all say "saved".

## 5. A broker is not told of awards or expired loads in the role that is not shown

Steps: use an account with both roles. As shipper, post a load, and close the tab. Let the load expire unsold. Open the site again. Likewise, win loads as carrier, and open the page as shipper.

Expected: "New for you" tells of both roles, or points to the other, as the page now does for offers.

Got: the site always opens as carrier, and says nothing of the expired load. As shipper it says nothing of two awards and a dropped offer. Each shows only after "Act as", a small link at the very foot of the page.

## 6. Red notices go without being dismissed, and come back after it

Steps:
1. Get the notice that a withdrawal is refused, or that the page was closed before a change was answered. Reload without pressing Dismiss.
2. Get the first notice again, and press Dismiss. Close the tab, and open the site.

Expected: as the guide says, "a red notice stays until you dismiss it", and then it stays away.

Got: in 1 both notices are gone, and the second is gone for good. In 2 the dismissed notice is back at each visit, until the carrier bids in later rounds. A notice of round 2 was still shown in round 5. An old "withdrawal is refused" is easily taken for news of the latest withdrawal.

## 7. A page that is opened with no operator in reach says nothing of the waiting withdrawal

Steps: withdraw a bid offline, and close the tab. Open the page again while the site answers and the operators do not.

Expected: "Not saved yet: 1 change", as before the tab was closed.

Got: "Connecting…" on an empty page, and later "The cluster is unreachable" with the old awards. The withdrawal was sent once the operators were in reach. The carrier's list has the like for a restarted agent.

## 8. The list of devices is stale while Account is open

Steps: open Account. Add two devices to the account elsewhere, and look again.

Expected: they appear. The page tells its owner to look there for devices that it does not know.

Got: only "phone, this one". They appear after leaving Account and coming back.

## 9. Smaller faults

- "Erase this device's data" does not mention a withdrawal that is not saved yet. Steps: withdraw offline, and press it. Expected: a warning that the withdrawal would be lost. Got: only "Saved bids still count".
- After a recovery, a removal or a new code, a red notice of six lines stays pinned over a sixth of the screen for two rounds. It has no Dismiss. Expected: it can be dismissed once read.
- "Answer now" asks for the passphrase again, and then opens Auctions. Expected: it opens To confirm. Each "Act as" asks for the passphrase too.
- The unlock screen has no advice for a forgotten passphrase. A wrong one gives only "That is not the passphrase." Expected: it says to erase the data and use the recovery code.
- Adding a phone under the name of the old one, without shutting that out, gives "Two roles or two devices have the same name." Expected: words that say which name is taken.
- "Change the application" opens an empty form. Expected: what was typed before.
- Account saves "not an email" as the e-mail address, with "It is done." The other side of an award gets that. Expected: it is refused.
- A removed phone that had signed a bid offline keeps "Not saved yet: 1 change" above "This device has been removed". Expected: it says that the bid will never count.
- Results calls a refused withdrawal "1 bid of yours not saved", although the bid was saved and won. Expected: "1 withdrawal".
