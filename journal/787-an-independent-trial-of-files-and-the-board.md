# An independent trial of files and the board

Findings 316 to 333 were said to be mended. Somebody who wrote none of that code tried the release build of 811d8d31 as a
new shipper and a new carrier, and looked for more cases of the same kinds. Reading the code suggested most of them, and
each was then seen in the running product before it was mended.

## What was tried

- The seven files of the findings and 55 more, written as dispatchers write them, through the agent's API.
- 276 variants of four clean files (delimiters, line ends, encodings, titles, numbers, dates): offers and postings through
  the API, and a workload's offers and auctions through `eval`. None was misread. Numbers with exponents are refused, on
  purpose.
- `bidder upload` and `post-file`, before and after a close.
- Chromium at 1,280 and 390 px: double clicks, two tabs, a question left open across a close, a reload, a standing bid
  from a search, and an agent killed before a withdrawal.
- Markup and formulas as an origin, a destination, a standing bid's name and a party's name. They stayed text in the page
  and in the file of awards.

316 to 321, 325 and 328 held when tried by hand. For 322, 326, 327 and 329 to 333 the evidence is their browser tests,
which were run again. **323 and 324 were mended in the agent only.**

## What was found

| case | what happened | now |
| --- | --- | --- |
| `post-file` with a changed old file | It replaced saved postings, and said "saved" (324) | Refused without `--replace` |
| `post-file --round 2` with round 1's file | Every load was posted again (323). A script always names its round | Refused without `--repost` |
| A file that cancels load 906, just after the close | "Cancelled" in round 3, while round 2 auctioned it. The command line had a check, the agent none | 409, `unusual` |
| A double tap on a row at 390 px | The first tap scrolled the form in, and the second pressed *Withdraw* | A second click presses only the button that the first did |
| *Change* open in one tab, a cancellation in another | *Send the change* brought the load back | The form is cleared, and says why |
| The same, with a colleague's amendment | The reserve went back from $1,800 to $2,400 | Boxes that were not typed in follow the posting |
| The same, for a standing bid that was removed | The form stayed, ready to make it again | The form is cleared |
| A close while a list of bids is on its way | The clock showed the new round above the old one's board. | The board turns with the clock, and drops the late list |
| The first check of a round's bids ends | Its long notice went, and the table jumped 43 px, which is more than a row. Two older browser tests each failed once with a click on a row that opened no form. This is the likely cause | The notice is one line, unless the check fails |
| Last year's offers in a new tab | No warning, since the tab had seen no close | Any file from before the tab saw the round is doubted |
| Terms of $0 and 0 hours | Posted unasked, though the manual says otherwise | 409, `unusual` |
| `withdraw` FALSE in a row without a bid | It withdrew | Refused |
| A row above the names whose own first cell is `#1001` | Dropped as a comment, with no note | Refused |
| Two tables in one file, the second with `slot` | The first was passed over as a title | Refused |
| `Bid?` N, `Send` FALSE, `DO NOT BID`, `CANCELLED!`, `Cancelled by shipper`, `# Dallas` in an own first column | Bid, with a note | Refused |
| `Revised Linehaul` beside `linehaul`. "All prices in cents", or a row of units, above the names | Bid, with a note | Refused |
| A heading of 15 MB | 3 to 8 s in the reader. One of 100 kB, quoted in 3,000 complaints, made an answer of 300 MB | A name may have 256 bytes |
| A body over 16 MiB | "Failed to buffer the request body" | It names the limit |

A note is enough on the page, which shows it before anything is sent. Through the API and the command line it comes with
the answer, when the bids are saved. That is why those cases became refusals.

The eight new browser tests were run against the old build, and each failed there.

## Options

- **The double tap.** A question before *Withdraw* would mend one button, and slow a withdrawal in the last seconds. The
  questions already ignored a second click. One listener for the whole page replaces that check, and covers the button
  under a question that has just closed too.
- **When a round opened.** The schedule cannot tell if windows are closed by hand. The tab's first sight of the round is
  never too early. It costs a needless warning for a file that was saved in this round before the page was opened.
- **A withdrawal of a reference that no round has** is still taken. It may have overtaken its own posting, and must then
  outrank it.

## An old file under the new round's number

The trial left this open. Offers were matched to loads by number alone, so an old file bid on other loads, even if its own
column `origin` said so. A column `round` was refused as unknown, even when it was right. Now the reader keeps such cells,
and one function compares them with the listing, for the API, the page and `upload`.

| case | chosen | rejected |
| --- | --- | --- |
| `Dallas` against `Dallas, TX` | Refused. Only case and spaces are ignored | A match by prefix takes `Portland` for either Portland, and `York` for `Yorktown` |
| A cell that is not of its type, such as a shipper's trade name | Refused, with the advice to begin the heading with `#` | A note comes when the bid is saved, and the cell may well mean another load |
| A withdrawal | Compared by `round` alone, with a note if it describes a load | A refusal would stop a carrier who takes back a stale file's bids with the same rows, and leave those bids binding. The price is that an old file of nothing but withdrawals can take back a bid on another load |
| A field of the input with a parameter's name | It is the bid's | Two columns of one name, told apart by their order |
| A group's input | Compared by the group's key alone | Its first auction is only an address |
| `Origin zip`, `Gross weight`, `Distance (km)` | Passed over with a note, as before | Treating parameters as optional columns refuses each near miss. It would also let a parameter's unit excuse a title, and make a row of totals a row without an auction |

`upload` now fetches the listing of the rows that describe a load before it signs. A repeat of a named request signs
nothing, and is not compared with the listing.

## Times

One run each, with the agent and seven operators on five cores of a machine whose load was 50 to 140. They show how the
time grows, and no more.

| | small | large |
| --- | --- | --- |
| API, reading offers | 2,000 rows: 0.03 s | 16,000: 0.18 s. 250,000: 1.1 s |
| API, reading postings | 2,000 rows: 0.06 s | 200,000: 3.5 s |
| API, the list of loads | | 2,000: 0.02 s |
| API, bids saved | | 2,000: 0.37 s |
| API, 250,001 rows or 17 MiB | | refused in 0.03 s |
| Page, from opening to the first row | | 2,000 loads: 0.9 s. A search and a sort: 0.2 s |
| Page, from a file to its answer | 2,000 rows: 0.3 s | 250,000: 1.8 s. 250,001: refused in 1.9 s |
| `upload` | 1 row: 0.2 s | 2,000: 3.8 s. 250,000: 5.7 s |
| `post-file` | 2 rows: 0.3 s | 2,000: 0.25 s |
| `eval` | 4 auctions: 0.05 s | 2,000 auctions, 2.1 million rows: 3.8 s |

The files of 250,000 offers were read whole and then refused, since the board had too few slots. So were the large
files of `upload`, which named auctions that were not listed, and of `post-file`, which was past the quota. Saving
250,000 bids was not timed.

## Not mended

- The reader goes by lists of English words. `Status` Covered, or `Qty` 3, is still passed over with a note.
- An old file of offers that has no column `round`, and none with a parameter's name, still bids on the new round's loads.
- `post-file` looks back one round, where the agent looks back 1,000, and does not ask about past dates or zeros.
- A weekday that contradicts its date, as in `Mon 4 Mar 2027`, is ignored.
- A file past the quota gets the same complaint for each row. `lbs` and `USD` are refused, since freight.bh does not declare
  those spellings. Names below 20 lines of titles are reported as "the first line lacks `auction`".

## Wrong guesses

`2.400` in the bid form was expected to become $2.40. It is refused. A double click on *Post* was expected to post twice,
and a question left open across a close to post into the next round. Neither does.
