# One operator's word sized a deployment (finding 162)

**How it showed.** In an independent attack on the mends of findings 74 and 146. One operator claims a disk of 6,000 MiB. `admin deploy`, given no `--disk`, then deployed `lane` with room for 417 sheets, and said nothing.
A claim of little memory did the same, and also cut the budget for an auction, which only a new deployment can raise.

**Cause.** An administrator that speaks for all operators took the least size among the first five that answered.

**Mend.** It takes a size only if all five state the same, and three of those are honest. Otherwise it names what each has stated, and asks for `--memory` or `--disk`.
No rule could choose for it: the least may be a cheater's, and any other may be too much for an honest operator.

**Test.** `verify/scenarios/162-one-operator-sizes-a-deployment.sh`.

**Cost.** Where the operators differ, or one lies, `deploy` needs those options.
