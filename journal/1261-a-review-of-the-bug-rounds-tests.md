# A review of the tests that changed in the bug round

An independent reading compared 8ac24a05 with 78cd5538. Of each test, checker and planted bug that was changed or deleted, it asked whether the old one was wrong, and whether the new one is as strict.
It built and ran nothing. One time limit has moved. No seed's number has changed, though many seeds now run otherwise.

## Tests that used `grace`

The setting is [gone](bugs/1408-a-setting-could-lose-a-saved-bid.md), so each had to change.

| test | change | verdict |
| --- | --- | --- |
| lab `after_a_power_cut_five_operators_go_on_…`, seven operators | No administrator. The window went from 9.0–9.5 s to 9.5–10.0 s, for a run of 9.85 s | **Weaker.** That is a good new case, but the like-for-like one, seven with administrators in the old window, is missing |
| the same, five operators | Administrators who look every 50 ms. The product pleads a second sooner | The limit stands. It does not show P39, since five need a person |
| intake `two_cheaters_cannot_hold_a_current_disk_back` | A wait of ten ticks became `Start::Current` | **Weaker.** The wait ensured that both slanders came before recovery ended. Now the order of delivery decides |
| intake `two_cheaters_cannot_take_a_bid_five_minutes_late_…` | Likewise | **Weaker.** Four honest reports now suffice at once, so recovery need not use a cheater's book |
| `trials.py`, `a_backup_and_two_forgetful_cheaters` | The cheaters are vouched for by command | **Weaker.** Exit codes are dropped, so it passes if no cheater ever goes on |
| intake `with_two_dead_only_a_disk_…`, `long_books`, and the rest; the receipts model | `vouch` or `Start::Current` | As strict |
| control `coming_back`, `replaced`, `unnamed`, `workers`; lab `cheaters`, `coming_back`, `old_disks`, `outages`, `stock`; worker `recovery` | An administrator vouches when asked | As strict: the same seeds, faults and limits |
| the simulator's seeds | The 70% that drew the setting draw administrators | Unavoidable. The scenario's draws and the checks are the same, and an old disk must now rejoin. Schedules differ |
| scenario 194 | Also forbids a plea, and demands the warning | Stricter |
| two tests of `grace_used` in `status`; assertions that its paths were not taken | Deleted | Right: nothing takes those paths |

## Other tests

| test | change | verdict |
| --- | --- | --- |
| `changes_that_are_enacted_side_by_side_…` | An expected failure of the ledger became a passing test of seven control nodes | Right for two motions, in every split. **Three that fit in pairs stay open, with no test that is expected to fail** |
| `a_party_with_a_bare_key_gets_an_account_…` | A second role is refused | The old one asserted two numbers, against P235. **The refusal falls short of P235's four roles too** |
| `the_open_rounds_stay_within_their_time_…`, `move_to_a_slower_network`, `a_window_stays_long_enough_…` | Rounds close before the move. Two are no longer expected to fail | As strict. The wait is the mend, and is bounded |
| cluster `loads`, `disaster` and `postings`; `loads.test.js` | The true end is expected, not `held` or `unknown` | Stricter. Holding and resuming moved to `a_listing_that_cannot_be_made_again_…` |
| cluster `slips`, `postings`; `clicks.test.js` | More refusals, and earlier ones | Stricter |
| history `loads.py` | `held` was required, and is now a breach | Stricter, though no random history has a hold any more |
| history `changes.py`, `agents.py` | New flags; an unused reference | The same load and checks |
| history `faults.py`; the flooding cheater | Its votes fit an entry and a block, and each flood must be sent | Stricter: the old cheater aborted |
| agent `damaged_events_are_made_again_…` | Replaced by a cluster test of every file, damaged or gone | Stricter |
| agent: a torn change, a crash in the loads' store, a round that is due by the clock | The faults follow the new head, index and clock | The same assertions |
| compiler `cheats`, `selection`, `broken_selection` | What only operators may read is now shared | Stricter. The old ones asserted the leak |
| engine `group_carries` | The release follows the abort | The same workload and checks. The old order is now refused |
| language `hhi_score` | Within 0.53 of the exact index, for up to 49 firms | Stricter. The old one repeated the rule's rounding |
| `fingerprints.sh` | It covers the true hash, and runs in CI | Stricter, but **the pinned file is still the old one** |
| the receipts model | Each step is checked on every history, without its earlier exception | Stricter |
| twelve planted bugs | Moved with their code. Two name another test | Each plants the same mistake, or what is left of it |

## The promises

All 270 numbered rows equal the frozen list, but for a commit's name in P162's source. One unnumbered row, on a power cut, still says "`grace` on", and so promises nothing.

## Three arguments

| entry | verdict |
| --- | --- |
| [1406](bugs/1406-words-in-a-files-own-columns.md) | It holds. P92 and P233 ask for a note, and the page, the API and the commands give one |
| [1409](bugs/1409-old-state-that-a-node-cannot-notice.md) | It holds for a snapshot of memory that leaves no sign. **For a false `vouch` it shows a trade, and not that no mend exists**: without the command, the first run stops only until F or G is back. It also overlooks the generation ID by which some hypervisors tell a guest of a restore or a clone |
| [1410](bugs/1410-a-refounding-voids-saved-bids.md) | It holds for open bids, since a plan cannot tell honest survivors from a cheating one, and the attempt was real. **Published stages have a mend that is not built**, as the entry says, so that part is neither impossible nor given up after a failure |

## What followed

The two tests of intake and the trial have their strength back, three motions have a test, the fingerprints are pinned, and the row no longer names `grace`.
The case of seven operators with administrators is back under its old limit of 9.5 s. It takes 9.55 s, so it is expected to fail. The cause has not been looked for.
An adopted party's further role has no such test. Nobody else has read the later change to `formats/twelve.rs`, which touches `tokens.json` after unpacking.
