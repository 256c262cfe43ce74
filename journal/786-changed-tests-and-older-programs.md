# The tests that the merge changed, and the programs of 5a4d5fe7

**Problem.** The merge of 712bd5c onto 5a4d5fe7 changed tests on both sides. A changed test must be as strict as before, by the word of somebody who did not
change it. And a program that follows the documents of 5a4d5fe7 must keep working. This is that independent check, of 811d8d31 and the commits that followed it up to this entry.

## Tests

Every Rust test was cut out of the four commits by name, and its body compared. 5a4d5fe7 had 1,646, and the merge 2,064. Of the old ones 94 had changed, and 34 of those
that 712bd5c added. All those differences were read, with those of the lab's cheaters and promises, the history checker, the old planted bugs and the browser's tests.
Shared helpers of tests were read only where they deal out faults or judge results. To find undone mends, every name and long message that the mends had added was looked for in the merge:
39 were gone, and the commit that removed each was looked up for the eleven that looked like guards. The successors of the others were not traced.

Six names vanished:

| test | what became of it |
| --- | --- |
| `a_party_seal_is_bulk_and_a_seal_is_not`, `four_lists_strike_nothing_…`, `a_claim_is_no_longer_than_its_head_has_auctions` | renamed, and as strict or stricter |
| `an_outage_of_one_shard_moves_the_close_of_that_shard_alone` | its promise is replaced by one close for a window, which has three tests in `outages/one_close.rs` |
| `other_encodings_and_delimiters_are_taken` | split: other delimiters are taken, and other encodings refused |
| `wins_are_counted_within_the_limits_and_lost_results_fill_the_cap` | its second half went with lost results: the count now waits for them |

| changed test | verdict |
| --- | --- |
| `Trick::Overdraw`, from five quotas to 7/3 | **Weaker, and mended.** Three cheaters' 420 bids fit the test's bound of 480 and more, so that bound no longer bit. Where they overdraw, the test now allows only what the honest parties sent. Five quotas need two operators that sight everything, which no test stages |
| the planted bugs `overdrawn-postings-listed`, `shard-moves-while-clearing` and `own-range-hides-rival`, which name other tests | each was planted, and its new test failed. So did `overdrawing.rs` under `overdrawn-bids-stand` |
| `with_groups_the_budget_must_pay_…` | as strict: the same bound now refuses the listing, since auctions count when they are listed or may be posted |
| `each_bad_sheet_…` | as strict: its sheets are withdrawals, whose limit is twice the quota. `intake` tests the ordinary limit |
| `a_successor_is_final…`, `a_long_list_comes_in_pages…`, `rounds_go_on…` | the same assertions, with another message, quota or key |
| `a_worker_keeps_a_damaged_journal…` | as strict: it picks a worker whose journal has a record to damage |
| `administrators_set_the_quotas_of_postings` | the client no longer signs the posting beyond the quota, so none is listed as refused. No test now sees that status on a posting |
| `only_the_latest_entries_are_remembered` | the upper bound is now checked at every step. The lower one is 6,144 where it was 8,192, as the code's |
| `characters` | the same texts, which are now wrapped where they were refused. What is deployed is safe to read, but `check` no longer objects to the file itself. `fmt` rewrites it |
| the browser's | the same steps, a round later. Patience fell from 180 s to 60 s |
| the lab's check of closes | a seal before the close that was told is allowed only if a move then deletes it. Two checks are new |

Old seeds draw what they drew: every new draw is behind a first seed of 8,000,000 or more, or is only for rules with groups. Two documents named tests that do not exist, and were corrected.

## Older programs

The release binaries of both commits were given the same input, and their answers compared.

| from 5a4d5fe7 | result |
| --- | --- |
| the tutorial, word for word, and `docs/drill.sh` | pass |
| 28 examples: `check`, `fmt --check`, `explain`, `compile`, `test`, and `eval` on workloads that the old release made | the same exit codes and results, and no JSON key lost |
| every command's options | none lost |
| `running.md` by hand, and about 45 requests to the agent, good and bad | the same status codes, keys, types and ids of events, but for an unknown column in a CSV file |
| the guide's curl and Python | pass with `--rule examples/lane.bh`, old or new |
| `run` and `bulkhead-lab run`: five rules, every kind of fault, each option but `--cluster` | 11 runs, all as the oracle has them |

What breaks, and what to do:

| change | step |
| --- | --- |
| `demo --serve` serves `freight`, so the old guide's bids get an error | add `--rule examples/lane.bh`. Its first auctions are then in round 1 |
| `match` is reserved | rename it, and the field or column that carries it |
| the library has ten more functions | rename a function of yours that has one of their names |
| `2027-10-15` is a date | write `2027 - 10 - 15` |
| the API writes an integer beyond 2⁵³ − 1 as a string. In OpenAPI, `version` is an integer or a string, and the `bids` of an answer is optional | read such a field with `int(value)`, and generate a typed client again |
| an unknown column in a CSV file is passed over, with `notes` in the answer, where it got 422 | none, unless a program relied on that refusal |

**Format 11.** The control node, the worker and `folder` refuse both stored clusters by naming the format, and change no byte. `up` says the same, but again every second, and writes logs.
A bidder's folder is not opened until a cluster of this release answers, so it is not refused, and no byte changes. An agent rewrites its `page.html`, and makes an empty `party-*/awards`.
Two messages misled, and were mended: `audit` said of an old record that its genesis had no committee, and a bidder asked only whether the cluster was running.

## Proofs, and finding 295

Each of the 1,882 bytes of a real proof had a bit flipped. Four such files were accepted, all with the same `proves`: the flips were in two fields of the welcome that no check reads. None crashed `verify`.
No way to a false price or winner was found by reading. But a proof could disclose more than its outputs: see [788](788-a-proof-disclosed-the-operands.md).
The mend of 295 was only read, and no hole was seen.
