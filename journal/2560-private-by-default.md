# A rival sees open loads and its own outcomes

## The problem
A trial as an exchange admitted a new carrier. In 4 s it listed every shipper's lanes, volumes and winners, everyone's counts of bids, and their email addresses (2108).
It used four doors: `Record`, `Log`, `Watch` for all, and the directory. Reading the code showed more:

| door | what it showed |
| --- | --- |
| a result's view | up to four other recipients by name, or two neighbours, and the number of recipients |
| sibling digests in a proof | nothing was salted, so "unsold" or a winner could be guessed and checked |
| `ShardResult` | the number and size of the sheets, a guessable hash of who bid where, and a guessable hash of the runs' ends |
| a voucher's path | the party's rank among the shard's recipients, in order of party number |
| `Accounts` on a registry link | any device could read any account whose recovery key it knew |
| the rules | `output winner to all` |

No client read the record or the log but for an audit. Own sheets, other devices' bids and tombstones already came by `MySheets`, and ends by `News`.

## What was built
Rules H9 and H10, the label `operators`, and `Change::Auditor`. The choices:

**The salt** is a hash of the shard's signed seals. It costs no message and no seed, every operator and auditor has it, and a party cannot make the signatures. A window whose seals have no clock is from before format 13, has no salt, and keeps every digest.

**`ShardResult` keeps its layout.** Vouchers of format 12 contain it and are carried over unread. A second, smaller form for parties would have needed a second kind of voucher. So the two hashes are salted in place, and the record's size is under a one-time pad.

**The tree of private outputs.**

| option | why not |
| --- | --- |
| an ordinary tree with salted leaves | its path has the number of leaves, which under `to each` is the number of bidders |
| a sparse tree of 32 levels | 32 hashes for each recipient, and 1 KB for each winner's view |
| one tree for the whole shard | hides the count at no cost in bytes, but needs a sort before the head, and a second tree in each index of pages |
| **levels fixed by the rule, filled with pseudorandom siblings** | chosen: one level for `lane`, twenty for a table |

Leaves in bidder order would let carriers 3 and 5 see together whether 4 has bid, so they are in the order of their salts. The first draft salted each leaf by its party. A copy of a record could then have had its outputs in another order, so the salt follows from the index.

**"No output" is not provable any more.** A view without the reader's leaf verifies for anybody. A client therefore takes a view only at the size that three operators state, and a proof without an output says that it shows none either way. Proving absence needs the neighbours, which is the leak.

**Stages.** A worker knew who had bid only in its own stage, and a client asked for the earlier stage's auctions by number. That question is now refused, so the list of who bid adds up over a round.

**Contacts** could have gone to all who get a private output, which needs nothing stored. Under `to each` the shipper would then list its bidders. They could have come from the ledger's news, but that has no auction that administrators list, and comes a round late. So each result keeps its winner among what is withheld.

**Long pages** were the same for all parties, since they showed every output. Now a party's page is a few bytes of its own around stretches of the one encoded result.

## What it costs
One shard of Nation in one thread: 4,167 results of `lane`, 100,000 parties with 8 results each. Three alternating laps in the tests' optimised build, on a machine with a load of 60 on 32 cores. "Before" is the unsalted path of the same build.

| | before | after |
| --- | --- | --- |
| hashing one result | 0.43, 0.40, 0.34 µs | 3.1, 1.8, 1.8 µs |
| finding a party's results, by itself | 0.83, 0.65, 0.36 µs | 0.41, 0.20, 0.20 µs |
| a party's excerpt with proofs, made and encoded | 17.6, 11.0, 7.1 µs | 8.7, 5.9, 6.7 µs |
| its size | 2,909 B | 2,946 B |
| checking its views | 4.4, 4.1, 3.8 µs | 3.7, 2.9, 3.7 µs |

The salts add 1.5 µs to each auction, or 0.07 s for an operator's round of Nation. Searching an array of auction numbers, in place of the results, saves at least 0.16 µs for each party and shard, or 0.2 s.

The hope was that simpler views would cut the 70 µs that a party's result takes. That was wrong. The usual path is extracts, which have no view, and cutting one takes 0.9 µs a shard with or without salts. The rest is the gateway's, and is untouched.

## What still shows
The threat model lists it. Receipts and vouchers count a batch's sheets and a shard's recipients. Under `lane`, every party reads every winner, since that is what the rule says.
