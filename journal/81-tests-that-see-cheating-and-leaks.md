# Tests that see cheating, and leaks

## A cheater that does nothing passes every test

So each cheater confesses, by a path that the simulator counts, and its test asks for that. Where it can, the test also asks for a
trace on the honest side: a rejected entry in the final log, a search for a book, a proof. The scenarios are staged, since a random seed
may stop reaching its case whenever the code changes.

All 22 passed at their first run, which is as suspicious as it is pleasant. So we planted faults, one at a time:

| fault | caught by |
| --- | --- |
| one peer's word makes a disk old | `an_operator_that_restarts_comes_back_although_two_call_its_disk_old` |
| every false certificate is checked | `floods_stop_nobody_and_false_certificates_are_checked_once_a_window` |
| two seals close a window | `early_seals_close_no_window_and_leave_no_bid_out` |
| a sheet's signature is not checked | `a_book_with_a_forged_copied_or_replayed_sheet_is_never_held` |
| evidence may name anyone | `false_evidence_gets_into_the_log_and_names_nobody` |
| the carry's label lacks its window | `the_same_bids_never_look_alike_…` |
| an output's label lacks its window | the same |
| the triples' label lacks its block | the same, and `twenty_seeds_cannot_tell_the_worlds_apart_…` |
| both sides of a gate take one mask | both of those |

A simulation has no CPU, so its floods show that nothing breaks, and not that nothing slows.

## Taking off twenty seeds

Ciphertexts look random even if the one seed that a coalition lacks does nothing, since the other twenty are still on them. So the
test has to take those off. Three ways to do that from outside the crate do not work:

- A dummy for the missing seed adds noise of its own, which would hide any leak.
- Two runs that share twenty seeds have different genesis hashes, and so different masks throughout.
- Sums of runs with dummies cancel a seed only in pairs, so one always stays.

Hence `sharing::Coalition`, 40 lines that no node uses. It gave the control for free: with a third operator the same code has all 21
seeds, and must find the difference. Pearson's statistic between a world of bids that are nearly all zeros and one of mostly ones, with 255
degrees of freedom and a limit of 415:

| | bytes | two operators | three |
| --- | --- | --- | --- |
| sheets | 4,000 | 283 | 8,000 |
| private outputs | 4,032 | 231 | 3,285 |
| opened sides of gates | 52,224 | 225 | 5,199 |
| one side plus the other | 26,112 | 240 | 978 |

It sees only the frequencies of bytes. The products and proofs do not depend on bids, and are left to the tests of `sharing`.

We expected to compare sizes link by link, since hashes of ciphertexts order some maps. In fact the two worlds' runs are the same in
every frame's size and virtual microsecond, so the test asks for that.

## Wrong guesses

- The first pair of worlds differed in a frame's size, which looked like a leak. The test had put a presence flag in front of each
  bid, so in one world two of a shipper's terms came out equal, and it did not equivocate.
- Two of the first seeds with the new cheaters, 100410 and 100797, failed with a missing result. Both were the simulated bidder skipping
  round 0 after a restart, and not the system.
