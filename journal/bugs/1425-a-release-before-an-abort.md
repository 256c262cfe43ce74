# An abort took back the charge for a release (finding 1425)

**How it showed.** The documents admitted it. A party could question secret state in one stage, and equivocate in the next so that it paid nothing.
A second, independent reading found it a true bug within the model, which takes one cheating bidder. It also found the same within one stage, where the operators open a public value before the `abort` that follows it.

**Cause.** The labels judge each release by itself, and know nothing of a charge that is meant to go with it.

**Mend.** `labels::undone_state` refuses a rule that changes state, and releases what follows from secret state before an abort. An equivocation counts only in a later stage in which a party of that role sends. Within a stage, only a public release counts, and not one that the abort itself follows from.
The first reading feared a new analysis in the validator too. None is needed, since this is a question about the source.

**What else we looked at.** Keeping the earlier stages' changes would alter what an abort means, in hashed code. Counting public state too would refuse any rule with a public score and a second stage, so a public count that meters a secret *input* is not covered.

**Cost.** Some rules that the previous release took are refused, though no example is. One that is deployed runs on as it was. The first form of this mend stopped one so large that the log has only its source, so `reproduce` leaves the check out.

**An abort that is itself the answer** was let through at first. After `tries +|= 1`, an abort on `guess < code` took the try back, so a party could find the code for nothing.
That is now refused too, unless all new state is worked out from the old after the abort. Then no charge was written that could be taken back, as when an amount over a balance aborts, and an output would give the same free answer.

**Test.** `undone_state` (compiler, `refusals`).
