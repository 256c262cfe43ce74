# Finding 130: a recipient was sent bids that a filter had dropped, and state kept them

**How it showed.** In two worlds that differ only in the prices of bids that the rule drops, the shipper was sent other bytes, for each of 17 outputs such as
`prices.first()`, `prices.sum()` and `prices.sort().count()`. Its client printed the same. It needed labels by which the shipper may read those prices, so no
label was broken, but it got bids that no output gives it. And a `None` in state held the last dropped bid under its pad, for as long as nothing replaced it.

**Cause.** `filter` only clears a flag, and the choice that blanks the bid comes later. The compiler left a recipient any work on values that it may read, that choice
included. Nothing blanked state. This is the part of [37](337-noise-in-empty-places.md) that its first mend left.

**Mend.** A recipient is left only arithmetic and comparisons on single values. Every choice, and everything on a list, stays with the committee. Keeping only the
choices there was tried first, and failed: the recipient sorted the flags, and was sent the other columns of that sort with them. State is blanked as it is kept.
`Compiled::VERSION` is 18.

| where a value leaves a circuit | what is absent holds |
| --- | --- |
| an opening, a public output, a private one | zeros |
| state | zeros |
| an abort or an error | nothing: an abort names a public party and writes no output, and no error depends on a secret |
| a carry to a later stage of the same round | **what it held** |

**Why a carry is not blanked.** `filter` copies nothing, so what a later stage inherits is the input's own column, which that stage may read unfiltered too. Blanking a
row under a secret flag would make its public `sender` secret, and `by_sender` could not follow. The carry is under a pad that nobody holds, it is the same under all
circuits, and the round's last stage drops it.

**Tests.** In the engine's `noise`: `no_recipient_is_sent_a_dropped_bid`, `no_state_keeps_a_dropped_bid` and `only_a_later_stage_of_its_round_inherits_a_dropped_bid`.

**Cost.** Every rule has a new hash. A private optional, and an optional in state, take one more AND for each bit and at most one more exchange. The committee does what
a recipient did on lists, in shares. `lane`, `capacity` and `market` left their recipients nothing.

It was found by an independent attack on the compiler's mends.
