# Clicks that bid or posted what nobody meant (findings 322 to 328)

An independent check used the board in Chromium as a new user would. Each finding is a case of one of four kinds.

## A form held values from elsewhere (322)

The form began with the last bid that had been sent, on whichever load. So a new price for a van load also saved the flatbed and the transit time of the next one.

| option | against |
| --- | --- |
| Keep the carry-over for loads without a bid | Twelve hours for 200 miles still becomes a promise for 2,000 |
| **A box holds what was typed there, and otherwise the bid that it would replace** | One more click, on *Copy from my last bid* |

Other cases: a change of slot, a colleague's amendment while the form is open, a new standing bid that kept the last one's price and took its place by name, and a change to a standing bid that dropped rates and limits which only the API can state.

## More was sent than was shown (323 to 326)

- **Postings.** The page once compared references itself, and only for the form. Now the agent refuses to replace or repost unasked, and the page puts that refusal to the user, for files and forms alike.
- **Files of offers** had the same two faults: they replaced bids in silence, and after a close their numbers mean other loads. We considered asking only when a file looks stale. But the page cannot tell without the agent's reading,
  and a request that waits for that reading has lost its place among the clicks. So every file is read back first. Its age is only a hint, since a stale file may have been saved again.
- **A standing bid** takes the search's words. The table also finds numbers and companies' names, which the agent cannot, so the page compares the two sets of loads and says if they differ. Half a date used to read as no limit.
- **$1.85 for 880 miles** had two causes: no example was shown unless a load matched, and "as it is" was chosen beforehand. A price now has no default between a sum and a rate, and examples come from other loads if none matches.

## A row kept an older row's click (327)

`refill` keeps a row that looks the same, so that the focus and a click in progress survive a redraw. Its buttons still did what the old row's did.

| option | against |
| --- | --- |
| Put a key into each row, so that it looks different | Each table must remember to, and the next one will not |
| **The row that stays takes over the new row's clicks** | A handler must not refer to its own element |

The same fault lay in the list of auctions, the postings and a held bid's "Withdraw".

## A failure was out of sight (328)

"Visible" had meant only "not hidden". The banner and the failures now stick to the top of the screen, and a wrong value is scrolled to. Standing bids, tokens, downloads and a new version report there too.
So does a bid that the operators refuse after the agent has signed it, which [578](578-a-failure-behind-the-results.md) had left to the list. Its test changes the agent's answer in the page, since no test can pick the moment of such a refusal.

## Tests

`clicks.test.js`. For each finding, its mend was taken out of the page, or the agent's question was answered in advance, and its test failed. Not every lesser case was tried that way.
