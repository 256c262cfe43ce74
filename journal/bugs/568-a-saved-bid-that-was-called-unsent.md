# The page called a saved bid unsent (finding 268)

**How it showed.** An independent tester used the page through a tunnel that dropped its connections once, while the answer to a bid was on its way. The page said "Nothing was sent". The bid was saved, and won, in 7 auctions of 7.

**Cause.** A browser repeats a request whose reused connection ends before any answer, and a relay can do so at will. The agent refused the repeat ([136](436-a-reloaded-page.md)) with the words for a request that was never carried out.

**Mend.** A change that comes twice or late is told that it is not known whether anything was sent, and to look at the list of bids.

**Test.** `a bid whose request is repeated on the way is not called unsent` in the browser tests, which failed before. The tester's script now gets the new words in 3 auctions of 3.

**Cost.** A change that really was overtaken by the page's own next one gets the same doubtful answer.
