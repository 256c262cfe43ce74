# Keeping house before the release

## The problem
Many changes had landed side by side. We looked for what they had left over: repeated lines, public functions without a caller, dependencies without a use, scripts that nothing names, and long files.

## What was there
| looked for | found | done |
| --- | --- | --- |
| Runs of six equal lines | 866 pairs. Of the 120 longest, most are in tests. Those that we opened in the product are imports, signatures and lists of fields | The two kinds below |
| Wrappers of the network | Nine, each with its own `listen` and `connect` | `simulator::tap`. The client's tests now pass on how much of a frame has come, as the product's links do |
| Scenes in the lab | 30 copies of one setup, and 70 of one idiom | `Scenario::of_lane` and `exchange_mut`. The scripts stay apart: their times and victims are the tests |
| Public functions that only tests call, or nobody | One without any caller, and one builder for tests | Deleted. The others are fixtures, or a few lines that many tests share |
| Unused dependencies | None | |
| Unused programs | `language/examples/core.rs` | Deleted by "Delete the example that `compile --emit core` has replaced". `experiments/sorting` stays, since tests hold today's rules against it |
| Files over 800 lines | `engine::footprint`, the lab's `faults`, and its tests of outages | Split by job. Two other files of tests have 950 lines on one subject, and stay |
| Switches that are off | Three lacked their reason | Written |

## Names
Users of the five protocols' `Message` renamed it on import, in some 50 places. Each now has that name: `LogMessage`, `ControlMessage`, `IntakeMessage`, `MpcMessage` and `VouchingMessage`.
`Message` is the lab's, for any of them. `Report` is the worker's, and the others say what they are of. The graphs in `circuit` and `compiler` keep their private `Node`, which is the field's word.

The circuits' hash covers tokens, so these edits changed it. That is free before a release, and would cost operators a switch of circuits after one.

## Open bugs that were left
Each mend was thought through again, and none was built.

- **[172](bugs/472-a-slower-network-keeps-the-slots.md).** The network is slower whether or not the move is enacted, and an open round's slots may hold saved bids. A late result is the least harm.
- **[161](bugs/461-a-disk-smaller-than-stated.md).** With the check on, [the demo is refused on a laptop](1130-one-account-of-time.md). The price of the disk must fall first.
- **[164](bugs/464-outvoted-on-room.md).** Its mend changes who reports after a reboot. The last one made one reboot stop a deployment, and a new one needs a model and a check under faults of its own.
- **[The bidder that waits for a timer](1131-a-review-of-changed-tests.md).** It needs three operators that give no extract, and one of those must still be connected: once too few are in reach, the wait ends at once.
  To ask for proofs once a certificate has come would pass the test. But certificates can outrun a busy gateway's extracts, so a whole market would then ask for proofs at its busiest moment.
