# A folder's first `results` skipped earlier rounds (finding 245)

**How it showed.** A carrier won round 1, lost its folder, and bid in round 2. `bulkhead bidder results`, which promises the first round that is not yet read, printed round 2, and went on from there. It was a lead from a reading of the code, which a developer showed.

**Cause.** A folder that had read nothing began at its own first bid, or else at the open window.

**Mend.** It first looks through the windows since the party's admission, and begins at the earliest that has results for the party. Outputs from before the admission still take `--round`.
An agent begins at the open window as before: its API names rounds, and fetches any that is asked for.

**Test.** `a_folders_first_results_are_the_first_that_concern_its_party` in `cli` fails without the mend.

**Cost.** That first command fetches each window that it passes over, one after another. After a lost folder it shows old rounds again; `--round` goes straight to one.
