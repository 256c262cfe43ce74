# 44: `admin` confirmed changes that it had not made

**How it showed.** Pause an exchange with `admin schedule`, resume it, and pause it again. The last printed "rescheduled", and windows went on closing. `admit` of a revoked party
printed "admitted 1", and `deploy` of a retired rule printed "deployed".

**Cause.** A motion's serial was a hash of its change. So the same change was the same motion for ever, and a node rightly answered that it was enacted. Only `limit` looked further.

**Mend.** A schedule or a limit now has [its place in a sequence](342-a-declined-motion-enacted-later.md), so the same command makes a new motion, and `--again` is gone.
An administrator who finds the change in force already starts none. After a motion, `admin` reads the log until it shows that motion, and reports what the ledger has then.
An administrator of all seven waits until five have seen the motion enacted, so that its next command cannot start from before it.

Two relatives: `admit` could lower others' quotas, and then say only that it was declined. And `list` did not say that the first part of a file stays listed.

**Tests.** The scenario `admin_tells_the_truth`, with one administrator and with separate ones, and `a_change_that_was_undone_can_be_made_again_but_not_played_again` in `protocol`.

**Cost.** Each command but `list` and `close` reads the log once more, and `deploy` did not read it before. A script that gives `--again` must leave it out.
