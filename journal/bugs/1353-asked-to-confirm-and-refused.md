# A recovered phone was asked to confirm, and could not

**Found by** an independent test of the phone's page.

**How it showed.** A carrier recovered its account while a round was confirming, and shut the other devices out. The banner asked it to confirm, that was refused, and it was named as having dropped the load.

**Cause.** A replaced key signs nothing in the rounds that were open. The form spoke only of bidding, and the banner did not know of it.

**Mend.** The page asks first, says that an unconfirmed load will be dropped, and says how to confirm before shutting the others out. Afterwards the banner says that no answer can be given, and the buttons are off.

**Test.** "A phone that shuts the others out is warned first, and sees what they have saved" in `crates/wasm/browser/mishaps.test.js`.
