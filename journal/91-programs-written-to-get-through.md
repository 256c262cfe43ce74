# Programs written to get through

## The problem

The checker's own tests were written with the checker in mind. We wanted two other views: that of an author who has
only the reference, and that of an attacker who has all the code.

## From the reference alone

Six business rules were written from `docs/language.md` and `docs/labels.md`, before any example or code was read. They
are in `examples/business/`. All six were accepted at the first try and ran on a cluster. Five gave what `eval` gives,
and the sixth draws lots. `score` also agrees with an oracle in Python. Untuned, `explain` puts it at 417 ANDs a bid.

We had to guess how wide a sum is, and the reference says so now. `explain` also read as if each exchange sent the
round's whole traffic. One trap showed only later: `netting` compares every invoice with every other, and nothing had
warned of that. See [92](92-when-a-bidder-sets-the-size.md).

## With the code

`crates/compiler/tests/attacks/` has 35 programs that are refused, 23 that compile and are shown to leak nothing, and
more that are played by a cheater or flooded. Two attacks on secrecy worked, and both were found by reading.

**A proof that rested on a cheater's arithmetic.** The checker knows that `if long { shipper } else { agent }` is the
shipper wherever `long` holds, and so let the shipper's reserve go to it. Selection knows that a value which Alice may
corrupt can be computed by Alice. Each is right alone. Together they had Alice compute that choice, and she sent her own
name: on the engine she was handed the reserve, with no `declassify` of it in the program. The validator takes its
audiences from the checker, so it agreed.

We could have kept givers from computing parties. But the checker reasons about `&&` in the same way, and secrecy would
then have hung on selection. Instead it forgets what it knew of any value that is both secret and a bidder's to corrupt,
which covers all that a giver can compute and send. No example or accepted twin needed such a fact.

**A report that named the wrong party.** After `let shipper = offers.first().or_zero().sender`, the release report said
that the reserve "is sent to `shipper`". The labels were right, and a reader was deceived. The report now says when a
variable has taken the name of a parameter or a party.

## What works, and stays

These follow from the design. Each has a test that shows it, and a sentence in the reference.

- A cap or a test before `endorse` binds no cheater.
- An abort in a later stage takes back the state, and not the earlier release.
- The zero of `party` is a real bidder, and silence can have it blamed.
- The published count of ANDs can follow a value that only `1 operator` may read.

## Can the tests fail?

The accepted attacks are held to more than random programs are: a coalition's view may depend on its *outputs* only.

| broken on purpose | attacks | 150 random programs |
| --- | --- | --- |
| a released list is not compacted | caught | missed |
| a released `None` keeps its payload | caught | missed |

At first the plainest case of a filter's gaps missed the first of these. Changing one bid cannot move a gap without
changing how many there are. The test now also swaps two bids.
