# Vouchers under the output keys

## The problem
[Vouchers](234-proving-an-award.md) were written when one set of keys masked a party's bids and its outputs. Meanwhile outputs had got [keys of their own](bugs/351-an-award-lost-with-the-folder.md),
and [early ones](bugs/422-an-output-from-before-the-admission.md) for a party that is admitted late. Both sets had one type, so the merged code compiled. Operators would have vouched for pads under the keys of bids,
the party would have disclosed those, and five signatures would have proved a random price. We knew by reading. No check in a proof can notice, since any pad gives some plaintext.

## The options
| option | against it |
| --- | --- |
| Change the two calls | The next caller makes the same mistake, in silence |
| The exporter compares the proved price with the one that it read | It catches an honest client's mistake. A dishonest party would still hold a valid proof of a false price |
| **A type for output keys, and one function that picks them** | Tests that opened outputs with pad keys had to change |

Only `HeldOutputKeys` and `OwnOutputKeys` give the parts of a pad, and only the second opens an output. A worker gets the keys for masking and for vouching from the same closure, which also chooses the early ones.
No byte of any key or pad changed.

## Two more that merged cleanly
- `verify` found a result's place by the number of shards. A program with groups clears in shard 0 alone, so with several shards it would have refused true proofs.
- The index of a long record counts back from the record's end, past the carry. The list of who bid now follows the carry, so each page would have been cut at the wrong place.

## What a proof claims
A proof of saved bids said "saved bids" and no more. Its party picks the sheets, so it may leave out a later withdrawal, and three keys can forge it ([244](244-an-attack-on-proofs-audits-and-standing-bids.md)).
The file and `verify` now say both. Anybody can export a result for a party that got nothing in it, and `verify` now says so in that case.

Checking a proof compiles its rule. To keep every old compiler in each release would cost far more than it gains, so the file names its release. That name is unsigned, and only explains a failure.

## The tests
`client`'s `vouchers` compares each proved output with the one that the party read: with four shards, after the loss of its folder and of the seeds, for a latecomer, and in a group.
The planted bug `voucher-under-early-keys` shows that they notice other keys.
