# A window that is computed twice

A motion that moves a deployment to new circuits must say from which window on. The natural answer, "the first that is not agreed", is useless: the
window that most needs new circuits is the agreed one that the old ones cannot compute. "The first that is not published" is something that the ledger
cannot see. So the motion names no window. Whatever a worker has not stored, it computes under the latest serial.

Then one window can be computed under two sets of circuits, and some operators may have signed its head in between. All that is under the head must be
the same both times, byte for byte. Otherwise the signatures split over two heads, and the pads on outputs cover two values. Four things were not.

| what depended on the circuits | now |
| --- | --- |
| The counts of gates and exchanges were in the certified statement | Workers tell their own control node, and `status` passes them on. They were only ever for reports |
| A draw of `random` followed from its stream, call and lane | It is named by window, auction, statement, the turn of each loop and the row of each map |
| A recipient's envelope went into its first result *in each stream* | Streams still open them side by side, and all but the shard's first are dropped afterwards |
| A frame said only which window it was for | It has the serial too, or a late honest frame would take its sender's place under the new circuits |

A review of the design had named all but the envelopes, which we found by reading every field under the head. Opening them once, after all streams, would
have been simpler, but would put every public-key encryption of a shard on one thread.

For the draws we first meant to name each lane. The stream cipher makes 192 bytes for each of 15 keys at a time, so a word for each bid would have wasted
nearly all of it. The rows of one list take successive words of one named string instead.

**The test of every example under two plans passed before the draws were mended**, although two examples draw. Evidently no draw decided anything in their small workloads. It
took a rule that publishes its draws to see the defect.

## A worker that has finished starts again too
Three operators may finish under the old serial while two are still an exchange short. With the other two dead, the laggards need those three under the
new serial. So a worker keeps its results on their way, and computes again beside that until the record is stored. To make that possible, the desk's
channel to the clearing became a list that can be read again.

## Each trap, taken out again

| without | what the staged tests in `lab/tests/circuits.rs` saw |
| --- | --- |
| the serial in the masks' names | 32 to 468 masks on two values, in four of five tests |
| draws that are the same under each serial | pads on two values, and a worker that voted for a second result |
| dropping repeated envelopes | two streams' envelopes in the record |
| dropping frames of another serial | a window that never ends |
| finished workers starting again | the same |

From seed 3,500,000 on, the simulator moves circuits at random among its other faults. The first 96 of those seeds passed, with 149 moves in 39 of them.
Only three got as far as putting an output pad on twice, so it is the staged tests that cover that.

## The ledger of masks
A mask on two values changes no result, so every simulation now notes what each mask covers (`sharing::mask_ledger`). We started from the attack's own
probe, and had to change it twice.

- **It raised a false alarm at once**: 42 output pads "on two values" in a window that was computed twice with the same results. Other circuits give
  other *shares* of the same value. Both are opened under one pad, so the listeners learn the difference of the two polynomials. But that is of degree 2 and zero at 0, and
  they hold two of its points anyway. So it tells them nothing. Across serials the ledger now compares a pad's value, which it interpolates.
- **It would not have seen the attack that it came from.** It compared each operator with its own earlier lives, and the leak was between operators. It now also checks that all
  operators' shares under one mask lie on one polynomial. A linear sketch of each group keeps that to 24 bytes for each operator.
