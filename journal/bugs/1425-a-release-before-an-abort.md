# An abort takes back the charge for a release (finding 1425, open)

**How it showed.** The documents admitted it. A party can question secret state in one stage, and equivocate in the next so that it pays nothing.

**Why it is not mended.** The labels judge each release by itself, and know nothing of a charge that is meant to go with it. The compiler could refuse any release that depends on state before a stage that can abort. That needs a new analysis, in the validator too, and would refuse rules that the previous release took. It was not built.

**Test.** `a_rule_cannot_release_from_state_before_an_abort_that_undoes_the_charge` (compiler) is expected to fail.
