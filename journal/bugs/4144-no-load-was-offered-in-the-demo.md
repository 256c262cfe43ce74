# No load was offered in one run of the demo (open)

**How it showed.** `confirming.test.js` failed once in a whole run of the checks. The carrier had bid $9 on four of the demo's loads. For 60 s its page showed none as offered to it. The test passed in the two whole runs before, and its first steps passed 30 times of 30 afterwards.

**Cause.** Unknown. The page asks again every 15 s, so it was not showing one old answer. All five loads had one made-up shipper, and the demo goes on without a made-up party's terms if they are not saved. That would explain it, but the run kept neither its folder nor the demo's messages. A wrong result has not been ruled out.

**Next.** Have the test print the demo's messages and the round's record when it fails.
