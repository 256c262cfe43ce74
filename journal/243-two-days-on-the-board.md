# 243. A shipper's day and a carrier's day, from the documents alone

An independent check followed the README, docs/board.md and docs/bidding.md with `demo --serve` at its default size, in Chromium at 1,280 and 390 pixels, before it read the code.

The shipper posted by form, by a spreadsheet's file and by the API, changed and cancelled, saw the awards and backups, and had a proof verified, and refused against another cluster's file.
The carrier filtered, sorted, kept a search, typed `$2,400`, stated its trucks, kept a standing bid, made a read-only token, audited the live record and accepted a new version.

## What it stumbled on

| stumble | mend |
| --- | --- |
| **No load on the demo's board could be won.** Every result said "winner none" | See below |
| A first price went out without a question, and a shipper's reserve always did | A price with nothing to compare it with is read back in full. Terms are checked as offers are |
| A read-only token was shown every form, and learnt from a 403 that they were useless | The page hides whatever writes |
| The CSV file of awards had `carrier-1`, and `4233.60` with no unit | A column of names after each party, and units in the header |
| Tokens could not be tried: the demo holds the folder, and had no `--listen` | It has now |
| After an upload, the form still suggested a reference that the file had used, and offered to replace that load | An empty form moves on to a free one. A filled one does not, so that sending it again never posts a second load |
| The guide's commands had no `--out`, so there was no known `cluster.toml` to verify with. It never mentioned awards, proofs or audits | A section for the end of the day |
| Once a new version was accepted, earlier awards lost their names and units on the page | They are shown with the units that the award keeps |
| `bidder prove` said that another process had the folder | The guide says that it is for when no agent runs |
| `$561.6` in a question, a date broken over two lines, and a picture of the old page | Mended |

## The board on which nobody won

The audit gave it away: 10,000 bids, where five carriers' offers and the shippers' terms should make 12,000. Six made-up shippers have about 333 loads each, and their default quota was 306 bids, since
[the capacity of a rule with groups was halved](241-overdrawing-a-quota.md). Their clients rightly refused the terms, and the demo took any refusal for an empty round and said nothing.
The browser tests used at most 60 loads under this rule. The demo now gives its posters room for their terms and prints a refusal, and one test wins a load on the whole board.

## Choices

**Units are stored with each award.** Looking them up at export is smaller, but the list is served while the cluster is down and spans versions of the rule, so the header would have depended on the moment.
Two versions with different units now get two columns. Awards stored before this have none.

**Names get a column of their own.** Replacing `carrier-1` would lose what a proof says, and the address book is checked by nobody.

**A first price is a question, and not a line under the field.** Somebody who types and presses Enter does not read such a line. The question comes once, since the next price has this one to be compared with.
Files and rates such as fuel by the mile are still not asked about.
