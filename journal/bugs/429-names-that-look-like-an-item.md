# Finding 129: a long comment could stand before `committee.tolerating`

**How it showed.** After the mend of [113](413-a-comment-in-an-expression.md), `check` accepted `let price =`, a comment whose end a terminal shows as the line `rebate -`,
and then `committee.tolerating;`.

**Cause.** Neither word is reserved. Any three tokens that began with the one and ended with the other were taken for the start of an item.

**Mend.** The token between them must be a number, which no expression allows.

**Test.** `nor_before_names_that_only_look_like_an_item`, in the language's `characters`.

**Cost.** None.
