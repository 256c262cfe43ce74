# The proof of an award disclosed the operands of an output

**Problem.** The proof of an award opens the pad of all that its party was sent in one auction. The compiler may send a recipient
the operands of an output, if it may read them, and leave it the last arithmetic. Each was sound by itself. Together they broke the
promise that a proof discloses the party's outputs and no other secret.

**How it showed.** An independent check read that `verify` runs the recipient's program on the disclosed bytes, and tried this rule:

```text
input reserve: u32? from shipper {read: shipper, trust: shipper};
output high to shipper = reserve.or_zero() > 7;
```

On four real operators, with a reserve of 123456789, `bulkhead verify` printed only `{"high":true}`. The exclusive or of the file's
ciphertext and its four parts of the pad held 123456789. So a shipper that showed this proof gave away its bid, and nothing told it so.
No example was affected: none of them leaves its recipient any step.

**Options.**

| option | for | against |
| --- | --- | --- |
| The proof lists what it discloses | no change to any rule | the secret still leaves |
| No proof for such an output | nothing leaks | some awards could not be proved |
| A recipient finishes nothing | removes a mechanism | touches the projection, the validator, the prices and the format of a compiled program |
| A recipient is left only steps that can be undone | nothing leaks, every award has a proof, and the change is one function | the committee pays for the other steps |

**Choice.** The last. A recipient may negate, widen, and add, subtract or xor a value that follows from the parameters. Each such step has one
secret operand, which follows from its result, so all that is sent follows from the output. What remains of the mechanism gains little, and removing it is still worth doing.

**Cost.** A rule that ended in a division, product or comparison of released values now has the committee compute that, as `--naive` always did.
Its hash changes. The time was not measured. No example has such a step.

**Tests.** `a_recipient_is_sent_no_more_than_its_output_says` in `compiler`, and the planted bug `recipient-sent-operands`. Three tests needed a recipient with
work to do, and now give it a sum: `a_recipient_finishes_what_it_may_read` and `a_recipient_that_finishes_what_others_rely_on` in `compiler`, and
`no_random_source_rule_takes_more_exchanges_than_its_price` in `engine`, which keeps its division too. Their bounds and seeds are as they were.
