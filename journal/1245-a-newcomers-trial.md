# A newcomer's trial

This was a trial by a model that had read only the README, and what that links to. It used 7954e6a6 and headless Chromium on a busy machine.
The first two tasks ran on another recent build, and the phone's files were built beforehand.

| task | outcome |
| --- | --- |
| run the demo | All 2,000 results were right |
| write, check, test and run a rule: the cleanest truck within a tenth of the lowest price wins | Accepted after four corrections. The compiler said how to make three |
| on the board, post a lasting load, bid, confirm, drop and win | Done. The award names the shipper's company |
| seven operators with their own keys, that rule, a registrar, two accounts and a round | Done, with a sound audit. The rehearsal ran as written |
| bid from the phone's page | **Not done.** Time ran out at the recovery code, before admission |

## Mended, in the manual

The mended text says what the trial saw. It was not followed again.

| stumble | mend |
| --- | --- |
| The board's guide says that a shipper may go offline, and may change or cancel a load in its row. None of that holds for a lasting load, and it does not say how to post one | board.md says so |
| The tutorial and `bulkhead new` make a rule for four operators, which the runbook's seven refuse | The runbook names the line to change |
| The rehearsal prints `error: not ready` while all is well, and does not say how to give other pages' `admin` commands | The runbook says both |
| `bidder results` printed nothing, since an earlier, empty window came first | running.md says so |
| The phone's application needs a name for the device | phone.md says so |

The README also had no link to phone.md, which was added meanwhile.

## Not mended

- A lasting load's row under *My postings* has *Change* and *Cancel*, and the agent refuses both. The row should lead to *My loads*.
- *Results* counts a confirmation or a drop as a bid: one offer reads "$300.00 and 1 more".
- *To confirm* has a column *With*, which is empty in the demo and not explained.
- "The program is for 4 operators, not 7" does not name the line to change, and adds that others may still approve it.
- `bulkhead test` says only "Is a directory" for a rule's folder, and gives five syntax errors for its `.test.toml`.
- `unwrap_or` gets no hint of `or`.
- `demo --serve` refused a folder that another build had made, and blamed the options, which were the same.
- `bulkhead agent` prints nothing about waiting for the registrar, at least in its first four seconds.
- phone.md gives no way to try the page on one machine.
