# Ties go by a lot

**The problem.** `lane` gave a tie to the lowest `carrier XOR auction`, and a poster shifts the numbers after its own by posting once more. [No numbering mends that](bugs/1424-a-poster-can-steer-a-tie.md), so the rule has to stop using the number.

## The rule

Figures are those of `explain`, for 2,000 auctions of 200 bids.

| `lane` breaks ties by | AND gates | exchanges | sent by an operator |
| --- | --- | --- | --- |
| the auction's number, as before | 56,293,120 | 101 | 127.5 MB |
| **a lot that is opened and published** | 56,293,120 | 101 | 127.6 MB |
| the same lot without its `output`, under the old selection | 231,374,079 | 249 | 522.8 MB |
| the same, under the new selection | 56,293,120 | 101 | 127.6 MB |

The lot opens in the first exchange, beside gates that run anyway. `fleet` goes from 68,087,943 gates in 267 exchanges to 68,028,671 in 272. Each result grows by four bytes.

The other posted rules needed nothing. `freight`, `freight_confirmed` and `book_now` draw secret lots, and the rest tie in bidder order, which no posting changes.

## Selection

A statement was priced by the labels of its operands, as if whatever is public were in plaintext. So a sort of secret rows by a released key looked free whether or not the key was opened, and the cut saved the opening. Now each public operand that stays in shares pays for the gates that this adds.
A rule that is too large for the log is compiled again at each start, so `reproduce` also tries the old prices.

## The refusal

| option | against it |
| --- | --- |
| Label the number as the poster's, like a parameter | Every rule with a group passes it to `of_this_auction`, and `fleet_and_confirm` ranks by it. They would all need an `endorse`, which would then hide a real mistake. So would the `endorse` of the bids |
| Refuse any use of it | The same rules |
| **Follow the number, and refuse a decision that a shift can change** | One more analysis, of 140 lines |

A shift keeps the order of any two auctions. So numbers may be copied, compared with each other and dealt by. Anything else that is worked out from one must not reach a sort, a choice, an index, a recipient, an abort or state.
Only an `endorse` of the number itself lifts that. A deployed rule is spared the refusal, and its agents still explain it.

What remains is the order itself: where trucks are taken in the order of auctions, a shipper with a lower number is served first. No posting changes that between two others.

## Checking a rule that draws

Every checker skipped a rule that calls `random`, so `lane` would have lost them all without one test failing. They now replay: `workload::Lots` reads the lots from the results, and the interpreter runs under those. The Python oracle does the same, and refuses lots that do not look random.

A rule's own tests say `public.lot = "any"`, or choose the lot with `draws.lot`. Taking the expected `public.lot` as the draw would have been shorter, but a case that expects `true` of a fair coin would then pass.

**Tests.** `a_tie_in_lane_goes_each_way_whatever_the_auctions_number` replaces the expected failure `no_poster_changes_the_number_of_anothers_auction`, which no numbering can pass. See also `nothing_is_decided_by_a_number_that_posters_can_shift`, `a_released_lot_is_opened_if_it_saves_a_sorting_network` and `results_are_checked_under_the_lots_that_they_show`.

## What the new source shook loose

The new text of `lane` shifted the simulator's draws, and `bidders_find_the_spares_at_once_even_if_those_had_said_that_they_were_cut_off` then had a timely bid refused. So did 6 of 40 other schedules.
The lot had no part in it. The newcomer had dialled a paused worker at five operators, and a client calls the roll only once three have welcomed it, so it waited out a greeting of 12 s. It now calls each sibling once, after 2 s. The test then passed under all of 60 other schedules.
