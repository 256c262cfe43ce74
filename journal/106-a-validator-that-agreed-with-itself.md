# A validator that agreed with itself

**The problem.** An independent check put `true ||` into `Mechanism::may_hold`, and `lane` compiled with every bid in the
clear. The validator called that same function. Reading it again showed that it leaned on selection in three more ways:
it read selection's *copies* of the labels, which selection rewrites for what a bidder sends; it took selection's word for
who receives an output; and it took selection's word for whether lasting state is public. Its old tests damaged a finished
choreography and left the shared function whole, so they could not see any of this.

**How to break a check in a test.** Three ways were weighed, and only the last was built.

| way | for | against |
| --- | --- | --- |
| a planted bug, as a patch, for each check | nothing in the source | a build for each, and two dozen patches that go stale |
| give selection false labels, and the validator the true ones | nothing in the source | reaches only checks that read a label, which is about half |
| name each check, and let unit tests break one by name | all run in 0.1 s, and the names list what safety rests on | a word at each check |

Outside this crate's unit tests `Check::is_made` is a constant, so the product has no switch.

**What it showed.** Of 24 broken checks, each on a program chosen for it, the old validator let 11 through. Seven were
the finding itself, one mechanism or one half at a time. One was `despite`, lost in selection's copy of a label. The other three
had nothing to do with `may_hold`:
- a bidder computing `own * rival` from its own bid twice;
- a bidder computing `reserve.or(7)`, so that silence gave 0;
- a recipient finishing, unsigned, an output marked `{trust: all}`.

None of those could happen with selection whole. Nothing would have noticed if they began to.

**The decision.** The choreography carries no labels now, only which variable of the source each of its own stands for.
`validator::authority` takes the labels from the checker. It does not compare formulas, as selection does. For each
mechanism it names one attacker (a passer-by, one operator, too many operators, the bid's sender) and looks for it in the label.
All 24 are refused.

**An idea that was dropped.** The first plan for the test was "if a broken check changes the split, the validator must refuse".
That is false: told that operators may read everything, selection merely stops moving `lane`'s arithmetic to the bidders, which is
slower and safe. So each check has a program of its own, and the test names the flaw that it expects.

**What is still trusted.** The label checker, including which names mean the same party. And that the steps compute what
the source does, which only the tests on random programs check.
