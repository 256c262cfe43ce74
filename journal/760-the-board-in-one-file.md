# The board in one file, and the order of its clicks

**The problem.** The board was written for a served page, whose requests went out in the clear after a countersign. The owner's page has since become a file that talks through an encrypted channel
(findings 53, 135, 136, 262), and its clicks are put in order (178, 220, 256, 269). The two merged without a conflict in most files, and were wrong together.

## Colleagues

A phone cannot open a file in the owner's folder, so the TLS port still serves a page. There the certificate tells the agent from a stranger.

| option | against |
| --- | --- |
| Plain requests over TLS, with serials and clicks in headers | A second transport in the page and a second way into the order of clicks, each to be tested against every race |
| **The same file and the same channel, with a key that is fetched over TLS** | Everything is encrypted twice |

A colleague's page outlives a run of the agent, and serials begin anew in each. So the key and the last serial are one object, which a click takes as it is made. A click from before a restart fails under the old key,
and is never sent again by itself. Reloading the page at a restart would have been shorter, and would have wiped the failures that it shows.

## Three ways in which the merged page lost a click

All were found by reading, and each has a test in `clicks.test.js`.

1. **A bid waited for the agent before it took its place.** To judge a price, the form fetched up to six rounds of bids after the click. A withdrawal that was clicked meanwhile went first, and the bid then stood.
   A queue of clicks would have mended it, at the price of a withdrawal that waits for slow reads. Instead the earlier prices are fetched when the page loads. Between a click and its request there is now nothing but modal questions, and the yes is the click.
2. **A click was dropped while its form had a request under way.** "Withdraw" shared the busy mark of "Seal and send". Now only an exact repeat of the last request is dropped.
3. **A setting could overtake a bid,** which the agent then refused as late. Settings now wait until no change is under way.

## Lints

`tsc --checkJs` reports on every file that a checked one imports, and the older files are to stay as they are.

| option | against |
| --- | --- |
| `// @ts-check` in each new file | A file that forgets it is not checked |
| A `.d.ts` beside each older file | A second copy of its interface, which nothing compares with the first |
| **A script that leaves out the reports on listed files** | What comes from an older file, such as an element from `make`, is `any` unless the caller says more |

ESLint reads the same list, and also refuses `innerHTML` and its kin.
