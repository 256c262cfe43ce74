# A dense rush has timely bids refused (finding 1445, open)

**How it showed.** In the benchmark, a rush of more sheets than a worker can check left bids unsaved that were within their quotas.

**Cause.** A quota bounds a round's sheets, and not how late they may come.

**Mend.** Workers no longer [hold back sheets that they have the time for](1445-a-short-stall-held-brokers-sheets.md). For a rush that is really beyond them, none was tried. They would have to move the close, which overload must not do, or go on checking after it, and so sight sheets after the close.

**Test.** `the_workers_take_all_that_the_quotas_allow_however_fast_it_comes`, in the lab, is expected to fail. It wants at most an eighth of a load refused.
`a_small_party_loses_no_sheet_to_the_overload_of_all_others` requires over a fifth of nearly the same load to be refused, so a mend must replace that test too.
