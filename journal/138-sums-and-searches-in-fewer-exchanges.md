# Sums and searches in fewer exchanges

## The problem

At 60 ms `capacity` and `market` took about 30 s. Counted in the clear, a batch took 845 and 818 exchanges. Nearly all of
them were in `key_reaching` ([22](22-a-price-without-a-sort.md)), which found 32 bits one after another, and waited
for a whole sum, a comparison and two filters for each.

All figures here are exact counts of one batch of 250 auctions with 200 bids on average, run in the clear. Products and
opened bits are multiplied by 8, for a round. An AND of two inputs opens two bits. None is a time.

## Sums

A tree of rippling adders is shallower than it looks, because the carries of all its levels overlap: it takes one layer
for each bit of the total. That is 19 for a thousand bytes. Shallow adders in the same tree would be deeper.

A textbook tree of 3:2 counters shrinks a list by 1.5 in each layer, which is no better. But a full adder's sum bit is an
XOR, and needs no exchange. So it can go into the next full adder *of the same layer*. Each list gets a running sum that
passes through all its pairs, and each layer halves it. That needed one new local gate, the running XOR along a wire's lanes.
The same gate gives running totals with one adder for each row, where Brent and Kung's tree had two.

A 7:3 counter in that chain divides a list by three, for 120 products where three full adders take 3. The longest list
sets the depth, and most lists are far shorter. So a batch picks a number of layers by price, and a list uses 7:3
counters only if it would not finish otherwise, and then in its last layers.

## The search

1. **Keep it in the library, and let the library ask how many bits to take.** This was the plan. We did not build it, for
   three reasons that showed on paper. An answer at compile time cannot follow the number of bids, and in a burst wide
   digits are too dear. An answer at run time makes the digits a list, and a map over it copies every bid for each.
   And the width would show in results: with sums that wrap, or negative amounts, the totals do not rise with the key,
   and trying all values of a digit finds another key than bisection does.
2. **An operation of the core form,** `Op::Reach`, beside `Sort`. The interpreter defines it by bisection. The engine
   picks the width from the public sizes, and no program can see it. It takes one bit at a step if an amount may be
   negative. We chose this.

One meaning changed: the amounts' sum is now exact, where it used to wrap in their type. The manual had always said
"the lowest key up to which the amounts reach `wanted`", which wrapping broke.

No step subtracts or compares. What is still wanted starts the running sum as a negative number, so the sign of the one
addition at the end is the decision, and its other bits are what is wanted in the next step.

| at 60 ms | `capacity`: exchanges | products | opened bits | `market`: exchanges | products |
| --- | --- | --- | --- | --- | --- |
| before | 845 | 431M | 867M | 818 | 402M |
| counters and digits, with ANDs of two inputs | 332 | 719M | 1,443M | 300 | 695M |
| with wide comparisons, choices and adders | 238 | 1,688M | 1,188M | 232 | 2,030M |
| with 7:3 counters, a product at 1/8 of an opened bit | 192 | 2,952M | 1,230M | 184 | 3,286M |
| **the same, but at 1/4 in sums and searches** | **213** | **1,445M** | **1,201M** | **204** | **1,781M** |
| at 1/4 everywhere | 215 | 1,333M | 1,207M | 205 | 1,370M |
| at 1 everywhere | 231 | 999M | 1,197M | 220 | 1,011M |

Over all eight batches of one round, `capacity` took 212 to 216 and `market` 203 to 206. With five times the bids they
take 332 and 320, and with a second's delay 153 and 146. On the default network the digit stays one bit, and both got
cheaper: `capacity` from 859 exchanges and 410M ANDs to 734 and 388M, and `market` from 818 and 398M to 696 and 376M.

Then an exchange was priced twice as high for all rules, since streams overlap their bytes with each other's waiting. The
search went to four bits: `capacity` took 158 exchanges, but 2,478M products and 1,799M opened bits in a round, which alone
keep the link busy for 5.4 s. Pricing products at a whole opened bit did not bring most batches back to three. So sums and searches
do without that discount. **As it stands, `capacity` takes 196 exchanges, 1,913M products and 1,230M opened bits, and `market`
203, 1,939M and 1,232M.** Which of the two forms is quicker on real machines has not been measured.

Before that change, one real round of `capacity` at 60 ms with two operators dead agreed with the oracle, in 216 exchanges and
1,517M products. The machine was too busy for its time to mean anything.

## Wrong guesses

- By the prices alone, the default network got wider digits too: 447 exchanges, but 511M ANDs and half as much
  again of the engine's time. On one machine the processor is the limit, and the prices leave it out. So a wider digit must
  now save a fifth. We tried a third first, and then the estimate at 60 ms fell back to single bits.
- We expected 7:3 counters to be cheap, since only long lists use them. At the usual price of a product they took half of all
  products: the model was right that each paid, and knows nothing of the pool's size. Hence `Shape::thrifty`.
- We expected `market`'s extra 400M products to be in its other sums. Pricing those higher changed nothing. They are in wide
  comparisons and adders outside the search.

## What it costs

At 60 ms a batch's peak memory is 54 MB, against 22 MB on the default network. It hardly grows with the bids (57 MB at five times as
many), so most of it must be gates that wait to run, which the scheduler bounds. The footprint does not count those.

## Tests

`engine/tests/all/sums.rs` runs sums, totals and searches over ragged lists in nine shapes against the interpreter, and the
random programs have them too. We took out the check for negative amounts, the flow of labels from the amounts, and
the search's place among the operations in which open bids meet. Each made a test fail.
