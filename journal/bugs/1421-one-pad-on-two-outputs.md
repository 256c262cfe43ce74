# A window that is moved to other circuits keeps the pads of its outputs (finding 1421, a known limit)

**How it showed.** The threat model admitted it. If five administrators move a half-computed window to a release that computes a private output differently, cheaters learn the XOR of its two values.
No two releases of format 12 can do that, since their circuits give the same outputs.

**Cause.** A move gives every gate a new mask. The pad on an output is named by its recipient, epoch, window and auction alone.

**What we looked at.** All of this is argued, and none was built.

| idea | why not |
| --- | --- |
| Name the circuits' serial in the pad | It would give the outputs other ciphertexts. A window that is moved just as its head is signed would then get two certified heads, between correct releases too |
| Move no window that is agreed | The move exists for a window that its own circuits cannot compute. Its saved bids would never be cleared |
| Have the ledger compare the two releases' results on the sample rules | A `Release` may never change its bytes, and samples miss just the paths that tests miss |

**A second, independent reading** agrees that this is a true bug, which no two releases so far can bring about. `PadDomain::Output` names only the window and the auction, and is hashed code.

**It lies outside the brief's model.** Both values are one rule's output on one agreed set, so they differ only if a release computes a wrong result. No cheater can bring that about: honest operators must install that release, and three honest administrators must move the window.

So it is in [the threat model](../../docs/threat-model.md#operators-on-different-releases).

**Test.** `a_window_that_may_have_opened_an_output_keeps_its_code_or_gets_new_pads` (protocol) is expected to fail.
