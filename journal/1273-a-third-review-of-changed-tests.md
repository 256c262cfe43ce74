# A third review of the tests that changed in the bug round

A model that wrote none of the changes compared 79d54110 with fae0b801, and read the mend of 1961. It built and ran nothing.

## Tests that are as strict

| test | why |
| --- | --- |
| `rounds_go_on_with_no_administrator` | Keeps its seed, adds one, and counts withdrawals exactly |
| the models `receipts`, `load_transfer` | More states and checks, the same properties |
| client `standstill` | Both halves must pass |
| 1903's test | A harder theft |
| `assert_runs_no_more_without` | Two more refusals |
| `a_load_runs_although_…` | Tolerates a passing hindrance, but demands a saved posting |
| `an_id_that_the_last_release_gave_…` | The same assertions |
| `account.test.js`, `mishaps.test.js` | The old ones asserted bugs. "You cannot answer" is now untested |
| 1464's three changes, 1465's newcomers | Two must be enacted; every open round is judged |
| 1880's | Went with its mend. The lab tests what `--any-network` skips |
| `an_award_can_be_proved_although_…` | H9 rules out the old state |
| `one_copy_of_a_record_…`, the published stage | Signers refuse, where the plan did. An expected failure shows the stop |
| the loads' store, `confirming.py`, `drill.sh` | Follow new stamps, ids and output |
| six planted bugs | Moved with their code; one is coarser |
| vectors, fingerprints, `guessing_game` | Pinned anew; not recomputed here |
| `upkeep.py`, `six_operators_renew_…`, the void offer | Regained what 1272 missed |

## Arguments that hold

- **1421** takes a wrong release, provided that carries' bytes count as results.
- **1423:** the others cannot tell the two runs apart.
- **1424**, but P175 allows a break with a changelog step. So it is a choice.
- **1441**, but the list is a mend, and is untried.
- **1457**, for schedules.

## Weakened tests

| test | what is lost |
| --- | --- |
| 1921's search | The narrower invariant is sound, but searched without faults. Crashes and wipes meet only `post(None)`, which `Client::post` no longer sends |
| `the_old_versions_retirement_holds_no_load` | Waits for the agent. Nothing tests closes that outrun a running one |
| 1323's | 3,000 orders, a simulation and a planted bug. Folders that follow different auctions remain open, without their expected failure |
| `clicks.test.js` | A late file's refusal became a warning, with no expected failure |
| `disaster.rs` | Signs any `STOPPED` plan, so a wrong stop passes unless a test looks |
| `mixed.py` | Up to 19 added calm rounds can supply all three required awards |
| `overruns` | Two approvals may fail for any reason |
| three of `agent::awards`, `formats::twelve` | Their setups now avoid 1961's skipping ids. That breaks the documented "1, 2, 3" without a changelog step (P175) |

## Failed arguments

- **1420.** Correct compilers may differ where Rust leaves behaviour open. Honest operators may update theirs, and P47 covers upgrades.
- **1457, for `replace`.** It assumes that the leaver is away. The runs in 1100 list only two kills: the command itself may remove the fifth.

## What was done about it

| what | now |
| --- | --- |
| 1921's search | Each budget with faults is searched with requests too. All hold |
| `the_old_versions_retirement_holds_no_load` | Needed nothing. Since 1897's mend was undone, it closes without waiting, and is expected to fail |
| `clicks.test.js` | A new test demands the late file's refusal, and is expected to fail |
| `mixed.py` | Has no added rounds. While awards are lacking, each of its own closes waits 4 s longer |
| `overruns` | Each approval must fail for the overrun, or because the motion is gone |
| 1420 | [Mended](bugs/1420-the-ledgers-functions-were-not-hashed.md) |

## A reading of the repairs

Another model compared 7c3fc36e with 7a22a8db. These have lost something, and the rest are as strict or stricter.

- `mixed.py` waits 4 s longer at each close until three awards exist, so few of its early closes race the agents.
- `awards::resuming` demands the refusal at the second start after a loss, and not at the first. The old case of events is still an expected failure.
- The withdrawal in `open_rounds` is now always named.
