# What users wait for

## The problem
Accounts, confirming, webhooks and the rules with lists of carriers had only been tried on small boards, and mostly in development builds.
`benchmarks/board.mjs` times them in a release build, on seven operators, with Chromium for the page.

One shipper posts the whole board, and one carrier bids on all of it. "Some" is 1,000 loads, or 25 of 50. The large board gives that shipper 101,001 events.
There are only one or two bids for a load, so this times the bidders' side and not a full market's clearing. Folders were in memory, so a real disk adds a flush to each webhook.
The machine had 32 cores, and up to four runnable threads to a core from other work. Opening a page includes starting a browser tab.

## The worst first
Seconds on 50,000 loads, in three runs of each build. The last two of each were run alternately.

| | before | after | cause |
| --- | --- | --- | --- |
| read all events | 38.3, 43.9, 40.5 | 2.5, 2.2, 2.4 | Each page of 1,000 decoded its whole batch of 50,000. What does not fit is now kept for the next page |
| all events as webhooks | 53.9, 41.6, 39.3 | 27.7, 17.6, 16.5 | Over half of a profile was the kernel waking threads. Delivery ran on the main thread, and its connection on another. It now has its own task |

Between the two builds, the webhook's progress also came to be appended instead of replaced. That saves a flush, so it shows nothing in memory: with it alone, two runs took 77 and 56 s.

## All steps
One run of the mended build, the slowest of the three above.

| seconds | 50 loads | 50,000 loads |
| --- | --- | --- |
| command: apply for an account | 0.01 | 0.02 |
| command: the registrar accepts two | 0.16 | 0.18 |
| command: add a device | 0.18 | 0.18 |
| API: show the account | 0.01 | 0.01 |
| API: change the contact | 0.12 | 0.12 |
| API: post all | 0.04 | 2.14 |
| API: list the board | 0.01 | 0.47 |
| page: open the board | 2.11 | 2.12 |
| API: bid on some | 0.01 | 0.03 |
| Python: follow and bid on some | 0.31 | 0.27 |
| command: bid on all | 0.08 | 0.69 |
| API: from the close to the shipper's last event | 0.18 | 2.51 |
| Python: from the close to its last webhook | 0.28 | 4.24 |
| page: from the close to the offers | 0.33 | 1.94 |
| API: list what is offered | 0.02 | 0.17 |
| API: drop one | 0.02 | 0.01 |
| page: confirm one | 0.47 | 0.35 |
| page: confirm the rest | 0.56 | 0.32 |
| command: list all that is offered | 0.07 | 0.98 |
| command: confirm all | 0.09 | 0.47 |
| API: from the close to the shipper's awards | 0.11 | 2.54 |
| API: from the close to the carrier's awards | 0.11 | 0.65 |
| API: the latest 15 awards | 0.00 | 0.33 |
| API: search all awards | 0.01 | 0.38 |
| API: export all awards | 0.00 | 1.19 |
| API: read all events | 0.00 | 2.54 |
| API: all events as webhooks | 0.10 | 27.73 |
| page: open the shipper's postings | 2.08 | 6.31 |
| page: open its awards | 0.54 | 0.99 |
| page: search them | 0.21 | 0.89 |
| API: remove a device | 0.12 | 0.12 |
| API: multi_stop, post all | 0.04 | 1.22 |
| page: multi_stop, open the board | 1.67 | 1.80 |
| API: multi_stop, bid on some | 0.02 | 0.02 |
| command: multi_stop, list the board | 0.06 | 0.64 |
| API: multi_stop, from the close to the awards | 0.11 | 0.37 |
| API: vetted, post all | 0.03 | 0.36 |
| API: vetted, list 8,192 carriers | 0.02 | 0.05 |
| page: vetted, open the board | 1.83 | 1.43 |
| API: vetted, bid on some | 0.01 | 0.03 |
| command: vetted, list the board | 0.07 | 0.24 |
| API: vetted, from the close to the awards | 0.11 | 0.27 |
| command: scorecard, list all | 0.10 | 0.27 |
| API: scorecard, give marks in all | 0.03 | 0.32 |
| page: scorecard, open the board | 1.81 | 1.36 |
| API: scorecard, bid on some | 0.01 | 0.03 |
| command: scorecard, list the board | 0.07 | 0.22 |
| API: scorecard, from the close to the awards | 0.16 | 0.43 |

## What is left
- **Webhooks go one at a time,** as their order is promised. A shipper of this size should read `/v1/events`, which is seven times as fast or more.
- **The page of a shipper with 50,000 postings in a round takes 4 to 7 s to open.** Three views each fetch the round's results and bids whole.
- **`scorecard.bh` could not take 50,000 postings.** The capacity keeps room for 16 keys of state for each, although a key that is only its poster gives one for each party.
  At 8 GiB that allows about 3,500 postings a round, so the board was listed by administrators. The mend is to reserve one key for each poster of such a rule, which changes the ledger's rules.

## Text that a party wrote
Markup in a company, a device's name and a load's origin is shown as text in a real browser, under *Auctions*, *To confirm*, *Awards* and *Account*. Earlier tests cover formulas in `awards.csv`, and quotes and line ends in webhooks.
