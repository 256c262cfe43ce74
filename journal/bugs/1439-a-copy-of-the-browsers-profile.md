# A copy of the browser's profile is the device (finding 1439, outside the model)

**How it showed.** The documents admitted it. With a passphrase, a thief can guess without limit.

**Why it is not mended.** A party's own machine is trusted, as its folder is. Nothing in a copy can count guesses. A key in the phone's hardware could, and was not built.

**A second, independent reading** agrees. With no passphrase the page must open from its storage alone, and so can a copy. With one, `store.js` keeps only a salt and a check, and each guess costs 600,000 rounds of PBKDF2, so P174 holds. The thief gets that party's bids, and no other's.

**Test.** None. It has not been reproduced.
