# An ordinary long comment was a syntax error (finding 334)

**The problem.** The mends of [56](356-text-that-misleads.md), 113 and 129 refused any comment whose end, beyond column 80, could pass for code on a terminal. Inside a record or an expression, that is every comment.
Of 46 rules that were written for earlier releases, 33 were refused for that alone.

**The aim** was that a reviewer is not deceived. That concerns the text that a reviewer reads, and not the author's file.

| option | against |
| --- | --- |
| Make it a warning | Nearly every rule would have one, and a warning protects nobody |
| Wrap every comment at 80 columns | `fmt --check` would fail on every rule that passes today, and each deployed source would differ from its file |
| **Wrap just the comments that used to be refused** | The test for which those are stays |

`fmt`, `compile --emit bundle` and every deployment wrap them. Agents, proofs and the comparison of two versions all show the deployed source, so they needed no change.
We assumed that a program's hash does not depend on its comments, and deployed the wrapped text with the hash of the author's. The operators declined it: the hash covers where each part stands.
`admin deploy`, `compile --emit hash` and `explain` now all give that of the wrapped text.
A string cannot be wrapped, so its rule stays.

**Cost.** An administrator who reads a stranger's file with `cat` is no longer protected by `check`. The manual says to read the bundle. The lines that an agent cites are those of the wrapped source.

**Tests.** Each deceiving comment of the old tests is now held to this: after wrapping no comment passes column 80, no word is lost, and the program is the same.
