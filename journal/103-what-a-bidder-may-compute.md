# What a bidder may compute

## The problem

Selection moved to a bidder any work whose label let that bidder corrupt it, which is everything before `endorse`. We knew
that a cap written there bound no cheater, had two tests that asserted it, and called it a documented limit (journal 91).
An independent check showed what that costs. A rule that picks the cheaper of a carrier's two quotes passes `sender`
through a selection, so the sender itself was computed by the bidder. One carrier then made a rival who never bid the
certified winner. The same move let a bid of 1 pass a floor of 1,000, and a vote pass its cap.

The mistake was to read a label as a permission. `trust: sender` says that the sender *influences* a value. It does not
say that the sender can make it anything.

## The rule

Work moves only if the function from a bid to all that is sent is onto, or if the author writes `claimed(..)`.

| option | why not, or why |
| --- | --- |
| Only keep senders and slots back | Leaves the floor and the cap |
| Move only what is claimed | Sound and short. But every program written so far would lose all its free work |
| Decide "onto" exactly | A question of the form "for all outputs there is an input", on 32-bit products. Not tried |
| Have the bidder prove its work | Another proof system, for work that is cheap to redo in shares. Not tried |
| **Follow operands that are read once** | Linear time, and the honest bid can be read off the argument. It misses `min(a, b)` |

`selection::freedom` has the rule. `validator::senders` states it again on the bidder's finished program, and asks the
arithmetic itself, on 3-bit numbers, which operators are onto.

`claimed` takes parentheses, as `random` does. A prefix word would have been ambiguous before `(`, `[` and `-` in a program
that has a variable of that name, and parentheses show an auditor where the mark ends. A claim that follows from a sender
or a slot is refused outright, since `claimed` around the cheaper of two quotes would bring the first attack back.

## What it costs

AND gates and exchanges, as `explain` estimates them for 2,000 auctions of 200 bids. The other 20 examples did not change.

| example | before | same text, now | with `claimed` |
| --- | --- | --- | --- |
| `lane` | 52.6 M, 86 | 52.6 M, 86 | 52.6 M, 86 |
| `hhi_score` | 1,383 M, 1,756 | 1,624 M, 1,747 | 1,383 M, 1,756 |
| `betting_millionaires` | 0.16 M, 7 | 5.2 M, 24 | 0.16 M, 7 |
| `historical_millionaires` | 0.16 M, 7 | 44.6 M, 41 | 0.16 M, 7 |
| `median` | 1.8 M, 77 | 15.5 M, 143 | not marked: a party could send an unsorted list |
| `netting` | 6,786 M, 61 | 6,813 M, 68 | nothing to mark: see the parties below |

## Wrong guesses

- We took it that `lane` could keep its cost only by the mark. With the first version of the rule its old text cost 91.2 M
  gates and 116 exchanges, because a saturating sum cannot be solved for its left side. But an offer without fuel has any
  price. The rule now knows which values a sender can make zero. `lane` keeps its mark, so that its cost does not rest on that.
- We took every field of a bid to be any string of bits. A `party` is not: a client could send a role that the program does
  not have, or a second Alice, and a test asserted even that. No honest bid holds such a word, so the engine now counts it
  as the zero party, and nothing is moved on the ground that a party could be any word.

We looked at the other ways in. The payload behind a `None` and spare bits are ignored, and the property test sends both. A
false commitment drops the bid, which silence does too. Lengths follow from the signed sheets. A recipient's program can
deceive only the recipient.

## How it is tested

`dishonest_clients` draws programs over 2-bit fields, runs the central one on all 640 honest bids of one carrier, and sends 64
random strings of bytes to the compiled one. On the old selection **314 of 600** programs gave a result that no honest bid
gives. Now none of 10,000 does. In 1,594 of those the bidder computes without a claim, and in 2,152 with one. The three attacks
also run on a simulated cluster, where each gave the wrong certified result before the mend.
