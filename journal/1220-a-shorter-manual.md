# A shorter manual

**The problem.** The pages for users had 42,400 words. The README did not show the board, and a third of it was open bugs under their findings' numbers. Four fifths of the changelog were mends of earlier releases.
The guide to bidding served a dispatcher, a programmer and an auditor at once. Labels were explained in two pages, as were named requests, the bidder's folder and audits.

**What was done.** The same pages, with those that were split from them, came to 26,000 words. The aim was half, and was missed.

| change | words before | after |
| --- | --- | --- |
| The changelog keeps the upgrade steps. [The older releases](1221-changes-up-to-5a4d5fe7.md) moved here whole | 9,300 | 1,300 |
| The language, its labels and its costs leave out what the compiler says when it refuses a program | 11,300 | 7,700 |
| Bidding became three pages, and running a rule links to them | 8,700 | 6,000 |
| The lab leaves its cheaters to `--help` and their source | 1,800 | 900 |

**The test for cutting a rule** was whether a user who breaks it is told so. Ten programs that each break a rule that was cut were all refused with its reason. A rule that changes a result in silence stays.
The first draft wrongly dropped a few of those, such as which of the library's names a rule can hide. A second reading against the old text put them back.
An eleventh program, with an unused enum in lower case, was accepted, since an unused enum is checked only for syntax.

**What was not cut.** The glossary and CONTRIBUTING repeat little, so they were only put in a newcomer's order. The tutorial is mostly commands that a test runs. Going further would have meant squeezing sentences, or dropping limits that still hold.

**The journal.** Entries on single findings moved to [bugs/](bugs/README.md), and the index went from the order of time to that of subjects. Numbers did not change, since comments and commits name them.

## Figures that left the manual

- A fresh clone took about 25 CPU-minutes to the end of the demo, and the tests about 140.
- Two flooding operators added at most 2 s to a full round on 12 cores in one run. In another they added up to 3.7 s, while the machine's host took a fifth of the cores' time (finding 189). Bidders within their quotas once moved a close by 24 s (finding 96).
- With all quotas used in very many small auctions, Tidewater under `market` overruns its window by a tenth (finding 265).
- The default budget of 1 GiB for an auction pays for over a million bids under `lane` or `market`, and about 2,000 under a rule that compares all pairs.
- `run --window` with 13,000 parties (`generate examples/lane.bh --rounds 1 --auctions 13000 --bids 5 --members 6500`) starts these processes. Below 932 it cannot hold the pipes to them.

| hard limit on open files | players | workers for each operator |
| --- | --- | --- |
| 20,000 | 8 | 1 |
| 4,096 | 37 | 5 |
| 1,024 | 147 | 23 |
