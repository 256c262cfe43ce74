# A second review of secrecy

Format 13 added several things that touch masks. This review read their code at aa7379d8, by a model that wrote none of it. It asked one question above all: **can any mask, pad, triple or nonce cover two values?**
Within the fault model we found no way. We found one way beyond it, one small leak, and two guards that did not guard. All four are mended.

## What we found

### A notarized block could bring a pad back
With a fifth fault, the threat model promised that a round's second result has new masks. But a plan adopts the highest *notarized* chain, and a window that this chain agreed kept its pads.
Simplex may notarize a block and then pass it over. Four lost machines and a cheating survivor could then clear that window on other sheets, and show only the block that was passed over. The resumed cluster would put the same output and carry pads on other values, and the cheater would learn their XOR.
The model had missed this, since it had one notarized block. It has a passed-over one now, and fails without the mend.

| option | verdict |
| --- | --- |
| Name pads by the agreed set | It covers every case. But each head would have to carry that name, and streams would get their keys only after the agreement |
| Adopt only final blocks | It loses a block that is final at the lost machines alone, at four faults |
| Keep the random values, and rename only the pads | A rule may use `random` as noise, so that is a mask too |
| **A window keeps its pads only if a report shows its agreement as final** | Chosen. The resumption names the first window that does not |

At four faults this costs nothing. A head takes five signers, one is an honest survivor, and it had synced the finalization first (L7). The same holds for any opening that an honest worker completes. So such a window has no result yet.
At five faults, a window whose adopted block really was final now gets a second result, where it used to get the same. That was already allowed there.

### A receipt's place showed who bids when
One signature covers a batch of sheets, which were in the order of their parties, and a receipt shows its index. So two rivals could tell whether a party between their numbers had sent a sheet in the same beat. The parties now go in an order that only the signer can work out. Our first mend went by their sheets' ids, which leaks nothing either, but the order and sizes of frames then differed between two worlds with other bids, and the test that compares those failed.

### The test of masks at a fifth fault could not fail
It compared the two results' hashes. Salts came later, and those hashes have differed ever since, whatever the pads. With the planted bug `disaster-old-pads` the old test passed. The new one compares the ciphertexts in the two records, and fails.

### The circuits' hash missed the newest inputs
It did not cover networks, suspensions, branches or later keys, though each picks a mask or the value under it. A compatible release could have changed one unnoticed. A hand-kept list will lag again: whoever lets the clearing read something new from the ledger must add it to `deployment/build/sources.rs`.

## What holds, and why

| thing | named or fixed by | why it covers one value |
| --- | --- | --- |
| a sheet's pad | party, key, epoch, and the whole header with its salt and series | A sheet is encrypted once. R8 encrypts the same values under another key and header. Parting and merged sheets have no ciphertext |
| gates and proofs | branch, epoch, serial, founding shard, stream, template, index | The start comes from the log (U2). A new version goes on in the stock by positions, which do not depend on the program. A migration and a resumption raise the serial |
| outputs and carries | branch, epoch, window, and auction or number | A window's inputs are a function of the log. A new version begins at a new window. A migrated window is either agreed and stored, or was never agreed (G13) |
| the lot | the same, and its place in the program | No share of it is sent before the window is agreed in all shards |
| resting terms | epoch, party, and the first header, offset and ciphertext | Those fix the value, so the name needs no window and no branch |
| a parcel | recipient's two keys, epoch, holders | The coins come from the seed, so another seed gives another stream |
| a backup | the party's key and 16 random bytes | Each has a key of its own, so the fixed nonce is sound |
| the pad on a record's size | the shard's signed seals | An agreed window has one set of seals |

- **Restarts, old disks and spares** have no say in any of these names. A spare's mirror holds only ciphertexts and grants. Grants order versions, and no pad rests on a version being fresh.
- **Unchecked tails.** A stamp covers the signature, and ZIP-215 makes batches and single checks agree. `settle` waits for every verdict, and only it yields the set from which manifests are made. A party's key for a sheet never changes once `inspect` has passed it. Series are applied to verified sheets alone.
- **Networks and suspensions** are read from the ledger's history as of the window, which is final at the agreement. They filter rows before the circuit is built, alike everywhere.
- **The new tournament**, late blanking, bundles and crowded streams open nothing, and choose by public sizes and the declared network. Their hash maps are only looked up.
- **`--expect-bids`** reaches only the pool, which decides how much is made, and never which triple a gate takes.
- **Salts** follow from signed seals, which no reply to a party holds. Every path to a result checks `may_read`, the cold and indexed ones too.
- **Private listings.** Shared pages have open loads only, a filter never matches a private one, and a dozer is woken by the same selection that it could ask for. The compiler refuses an output to all beside a network.

## What stays
- Operators see a dozer's filter, and the time and rough length of each backup. A backup is compressed before it is padded, so near a multiple of 256 bytes its length can show a fraction of a bit about a price. The threat model now names both.
- Pad streams start at 96 bits of a hash. Only a party's own keys can put a row under its pads, so meeting another row's name takes a second preimage.
- A false verdict on a signature is kept for good, and "the ledger lacks that key" counts as false. That is sound only because a new owner's ledger is past all that the old owner had seen. We found no way round that order, and nothing asserts it.
- In the migration from format 12, G13 lets operators sign despite a pending block if all seven have reported. That assumes that an operator who has reported does not start the old release again without reporting anew. If one did, it could send the first exchange of a window that the plan reopens. It could not finish it.

## The test at four faults
`a_withdrawal_that_one_survivor_hides_does_not_bring_its_bid_back` had five faults, and passed because the round was void. It now has three lost disks and the same cheater, and the same assertions. The withdrawal is on one honest disk, the fewest that four faults allow, and its bidder does not come back.
So it can pass only if that one copy is found. **It is as strict.** It alone would catch a broken W4 only when that survivor's seal is not among the first five, so the model and the simulator's nine seeds matter too.

## Not read
The proofs of preprocessing and the kernels, the compiler's label checker, the migration from format 11, the agent's store, the browser's storage, TLS and QUIC, and any side channel. We did not check the new circuits' arithmetic, which tests hold against the interpreter.
