# Labels that list nobody

## The problem

Viaduct keeps a label as a formula in normal form over named hosts. We have 640 bidders whom the compiler never
hears of, and "3 of 7" is 35 terms before anything is joined to it. We also need labels that Viaduct has no word
for: "each offer is its own sender's", and "the winner", who is known only at run time.

## What we took, and what we did not

From Viaduct (Acay et al., 2021), after reading its checker and its seven failing programs: a label as two
monotone formulas, a mechanism's authority as a label, explicit downgrades, and those seven rejections as tests.
From Cecchetti, Myers and Arden (2017): robust declassification and transparent endorsement.

Not taken:

- *Its form of nonmalleability.* The version that we read asks, for both downgrades, that the `from` and the `to`
  label each flow to its own swap. We ask the paper's two questions separately, and only of those who gain by
  the downgrade. That gives two errors with two different mends, and lets a bidder release its own bid unendorsed.
- *Labels on functions.* Everything is inlined first, so a function is checked at each call.
- *Inference of the least authority, backwards.* We infer forwards what is true of each value. Then the path along
  which a label arrived *is* the explanation of an error.

## The design

A coalition is a number of operators and a few members, each of them *this* party, *any* member of a family or
*every* member. Implication is checked coalition by coalition. A property test compares it with listing all 80
corruptions of a small world.

"This party" is named by the variable that holds it. In a list's label, a list of parties means "the one in the
same row". Each body that runs over rows gets a name of its own for that, so nested loops have the two distinct
members that are needed to keep one carrier from another, without a special case. When rows mix, the name is
replaced by the family: all of it to read, any of it to corrupt.

## What went wrong

- **Names by identity alone were too weak.** The first version refused `capacity` and `market`. A released table's
  party is `declassify p when present`, a new variable, so the label named one party and the output another. The
  mend was two facts that travel with names: "equal to x where c holds" and "holds only if a and b do".
- **One party with several names is a conjunction to read and a disjunction to corrupt.** We used the
  conjunction for both. That was safe, and refused `abort Alice` on Alice's own input. An accepted twin found it.
- **`despite` does not flow.** Nothing that the committee computes can withstand 3 operators, so as part of a
  label it would be lost at the first operation. It is a demand on how an input travels, and nothing else.

Two traps were seen before they bit. An optional winner that is `None` still has a payload, which is party 0, so a
principal carries its condition. And `shipper` in the next round is another party, so lasting state forgets names.

## Still open

Who bid is taken as trusted, so silence can steer a release unendorsed. The alternative is an `endorse` on the
length of every list, which would say nothing, since every program would need it.
