# When a bidder sets the size

Three limits were known, and written down. Each could give a wrong answer or stop a deployment, so writing it down was
not enough.

## A range was cut at 4,096

`(0..n).sum()` was wrong for a larger `n`, in silence. Aborting instead does not work: both arms of an `if` are computed,
so `if n < 100 { .. 0..n .. }` would abort on an `n` that the author had ruled out. So lowering now keeps a ceiling for
each variable, from its type, `min`, `%`, `&` and sums, and refuses a range that may be too long. A ceiling does not
survive `endorse`, since a cheater may have skipped the `min`. No example had to change. Five test cases did.

## A batch of too many rows failed for ever

The abort that this section describes was [removed later](115-no-round-is-too-large.md).

Every operator met the same error and the shard never had a result. With a rule that compares all bids with each other,
65 bidders with full slots were enough to pass the limit of 2^28 rows.

We weighed four mends on paper, and built the last.

| mend | against it |
| --- | --- |
| drop bids beyond some count | they have receipts, and the answer would be wrong |
| bound the rows before running | a safe bound would refuse auctions that can run |
| empty one auction's lists in mid-run | parallel lists that were made earlier would no longer match |
| halve the batch and try again | work is repeated |

An auction that is too large alone aborts, naming `nobody-0`, and keeps its state. A second try opens the same values
as the first, unless they follow from a random one: two noisy releases of one secret tell more than one. So a batch that
has drawn a random value and then opened something is not tried again, and aborts whole. That is the weak spot that is
left. Loops got a limit on their turns for the same reason, since two nested ranges make no rows.

The limit on rows fell to 2^24, because a bidder just under the limit must not exhaust memory either. On a cluster of 7,
on a busy shared machine, with `netting`:

| invoices in one auction | outcome | close to result | the largest operator held |
| --- | --- | --- | --- |
| 1,000 | a result | 0.36 s | 184 MiB |
| 4,000 | the right result | 6.8 s | 999 MiB |
| 20,000 | aborted; its two neighbours cleared | 0.08 s | 438 MiB |

The limit counts rows and not bits, so a rule with wide rows can need more.

## State was lost if a round skipped its auction

A carry is under a pad of the window that wrote it, and only the next could read it. So one round with nothing listed
would have reset every secret balance. Keeping old pads would keep old seeds alive. Instead each window moves the
carries that it has no auction for under its own pad, in one more opening. State is now never dropped, and costs its
bytes in every round.

## Judged harmless

A function that is never called is checked only for syntax, and never runs. `estimate` can be 30% low; it sizes the pool
of triples, and a stream that runs out makes more.
