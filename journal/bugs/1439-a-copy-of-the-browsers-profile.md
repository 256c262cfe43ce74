# A copy of the browser's profile is the device (finding 1439, open)

**How it showed.** The documents admitted it. With a passphrase, a thief can guess without limit.

**Why it is not mended.** A party's own machine is trusted, as its folder is. Nothing in a copy can count guesses. A key in the phone's hardware could, and was not built.

**Test.** None. It has not been reproduced.
