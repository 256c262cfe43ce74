# Proofs that count nothing

The trees for vouchers stand. Those for loads [were undone](#why-the-row-trees-were-undone).

## The problem
An independent test read two things from proofs' bytes. The proof of a load had every load of its sheet ([5103](bugs/5103-a-loads-proof-held-other-loads.md)), and the proof of an award had the number of parties that got an output ([5107](bugs/5107-a-proof-counted-the-winners.md)).
Format 13 is released, so no stored byte may change, and operators must upgrade one by one.

## Options
Only the chosen ones were built. The others were given up on reading the code.

| for loads | why not |
| --- | --- |
| A sheet for each network | It needs no new protocol. But a private load's proof still has the network's other loads, and a file with many networks spends a sheet of the quota on each |
| A list of the rows' hashes, or a plain Merkle tree | Either shows the number of rows. Whoever sees the shipper's open loads then has the number of its private ones |
| **A tree of one width** | Chosen, and then undone. The ciphertext is hashed too, since its length counts the loads |

| for vouchers | why not |
| --- | --- |
| Fill each page with 8,192 leaves | Every shard would store 270 kB for every window, however quiet |
| Keep the leaves packed, and mask their indexes | Two accounts of one company could compare their paths, and so tell a small count |
| **A tree of one width, with leaves at salted places** | Chosen. A subtree without leaves is one salted hash, so the work follows the number of leaves |

Both use `protocol::scattered`. Its paths are ordinary Merkle paths, so the release before verifies a new proof of an award.

The first plan gave a page's tree 8,192 places. A cheater could then have passed a nearly full page off as a plain one, with the fillers for leaves, and an operator that adopted it would have given wrong paths. No plain page has 16,384.

## Saying so without a new field
- **A sheet** must be marked in a way that protocol 14 always refuses, or a bidder could sign one on whose id the two releases differ. A bit of `earlier_signers` was the first idea, and fails that: a later key may set any. A bit of the epoch would change the circuits' hash. An empty list of carried rows is always refused, so that is the mark, and only `sheet::encoding` knows it.
- **A voucher** must come out the same whenever it is made, also again after a disaster. Going by the ledger's protocol at that moment could split the votes three to four for good. So it goes by the round. A snapshot has no field for the round of a raise, but it keeps a set of digests for good. The raise adds one for each bit of the first round that is not open, and `Ledger::opened_under` looks up 64.

No model was changed. Neither mend alters who sends what or when, only what is hashed.

## Cost
The least of 40 runs on one core of a busy machine, in the development profile, which optimises our own crates only lightly.

| | before | after |
| --- | --- | --- |
| digest of a header with 1 load | 0.7 µs | 7.6 µs |
| with 100 loads | 33 µs | 360 µs |
| with 2,000 loads | 0.36 ms | 4.6 ms |
| with 25,000 cancellations, which is near the heaviest sheet | 0.75 ms | 29 ms |
| root of a page with 3 recipients | 0.9 µs | 17 µs |
| with 8,192 | 1.0 ms | 7.1 ms |

Sheets of bids are as before. A proof of an award under `freight` grew from 64,857 to 65,289 bytes, most of which is the rule.

## Across an upgrade
A cluster of f4d25702 was stopped in round 2, and started on this release. Rounds 2 and 3 had plain vouchers and round 4 a salted one. Awards of rounds 1, 3 and 4 verified against one record, and the proofs that the old release had written verified too.

The old client goes on posting. But a shipper's device on the old release cannot check a sheet with a row tree. It does not see the loads that a newer device has sent in the open round, and says that there is no such load if it is told to cancel one.

## Why the row trees were undone
We took that blindness for a nuisance. An independent test of mixed releases showed that the old device drops such a sheet silently, plans without it, and outranks it:

- A new device posted a file for a network, and an old one sent the same file in that round. The private load went to all.
- A new device cancelled a load, and an old one sent the morning's file again. The load ran on, and was awarded.

Operators raise the protocol together, but bidders upgrade when they like, and the old program cannot change. So what a bidder signs must stay readable to the release before, whatever the cluster's protocol. Commit 783ca08e has the code, and 874dcc6e its build for browsers. No release had it. [5103](bugs/5103-a-loads-proof-held-other-loads.md) is open again.
