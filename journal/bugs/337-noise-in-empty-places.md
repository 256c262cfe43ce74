# Finding 37: `smallest` left other bids in its empty places

**How it showed.** A window that is computed twice, after `admin circuits`, had two results under one pad. The XOR of two carries, or of two private outputs, was
often exactly a secret price. A public winner could differ, and a published round then never got its results.

**Cause.** `smallest` sent slots that a filter had emptied into its tournament as they were, and padded them with zeros. Both count as empty. Which of them ended in an
empty place depended on whether the tournament went by pairs or by heats. Outputs are blanked, but state and carries are not, a recipient may be left to do
the blanking, and `sort_by` orders empty slots by what they hold.

**Mend.** `smallest` blanks each slot *before* the tournament. Every empty record is then all zeros, so there is nothing for a later pass to expose.
Blanking afterwards is cheaper, but the compiler moved that step to the recipient. `Compiled::VERSION` is 17.

**What else is absent.** We went through the rest of the library and the core operations:
- `min_by` and `max_by` order empty slots too, totally and stably. `first`, `last`, `any` and the sums are associative in every bit. The sort is stable in every column.
  So none of them depends on the circuits. `smallest` was the only one that made up rows of its own.
- A slot that `filter` has emptied still holds its bid, and so may a `None`. That depends on the bids alone. The committee blanks it in every `declassify`, and since
  [130](430-a-recipient-was-sent-dropped-bids.md) in every output and in state. Within a round it stays so, because blanking a row under a secret flag would make its public `sender` secret, and `by_sender` could no longer follow a `filter`.

**Tests.** In the engine's `plans`: `a_recipient_gets_the_same_bytes_for_an_empty_place_under_every_plan`, `an_empty_place_for_a_later_recipient_is_carried_alike_under_every_plan`,
`an_empty_place_decides_no_lot` and `the_empty_places_of_smallest_are_carried_alike_under_every_plan`. Their three rules are among those whose bytes are pinned to the version.
The engine's `noise` tries 360 random source rules. The lab's `circuits` has `an_empty_place_of_smallest_is_carried_alike_under_other_circuits`.

**Cost.** One exchange, and one AND for each bit of a row. Every program has a new hash. For `lane` with 2,000 auctions of 200 bids, `explain` counts:

| network | products | exchanges |
| --- | --- | --- |
| 1 ms, 10 Gbit/s | 53,456,000, now 56,800,000 | 99, now 100 |
| 60 ms, 1 Gbit/s | 175,552,000, now 179,136,000 | 29, now 30 |

**An independent attack.** Thirteen rules kept a mostly emptied list's pick in state and across a stage: by `min_by`, `max_by`, `first`, `last`, `get`, nested `smallest`, a sort and a draw.
Results and carries were the same under five plans (`what_an_emptied_slot_holds_is_carried_alike_under_every_plan`). Some 60 expressions around 47 to 50 and 56 found
[113](413-a-comment-in-an-expression.md) and [114](414-fields-out-of-order-before-a-base.md).

**A second independent attack** looked for a party that is sent what an emptied slot holds, and found [130](430-a-recipient-was-sent-dropped-bids.md). It also took out the mends of
this finding, 113 and 114, and saw the lab's test and theirs fail. What else it tried is among [the leads](../302-leads-compiler.md).
