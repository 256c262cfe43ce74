# Proving an award

## The problem

A carrier that wins a load must be able to show its price to a factor, an insurer or a court. The page's "proof" was a hash and five names. Even with
the signatures it would have proved no price: a private output is certified as a ciphertext under a one-time pad, so its recipient can give a pad for any plaintext.

We wanted a proof that is checked offline, discloses one party's outputs of one auction, adds nothing to the wait for results, and can still be made
after the seeds are erased. The party, two cheaters and one retired key together must not be able to forge it.

## The options

A pad is the XOR of 21 streams, one for each seed, and each seed has five holders. The figures are estimates for 4,000 private outputs in a round.

| option | against it |
| --- | --- |
| the party shows its 21 pad keys | It opens all the party's bids of the epoch. And nothing binds the keys |
| five operators sign their *shares* of the pad | Shares have degree 2. Three keys can sign a false polynomial through the two honest points, with any secret |
| each operator signs its 15 streams, and the verifier wants three holders for each | The three forgers are all holders of 6 seeds. Four holders would stop them, but with two silent some seeds have only three |
| the party gathers those signatures, and has five operators sign the whole | Sound, but it needs the seeds. A shipper that is offline for a day would have no proof |
| a check value is opened with each output: the XOR of a hash of each stream | It is in the head, and needs no new message. But a sum of 21 terms falls to Wagner's algorithm unless it has about 96 bytes. That is 4,000 × 96 × 3 planes × 6 peers = 7 MB from each operator in the last exchange, and 60,000 hashes before it |
| commitments are made before the close | The recipient is not known then. 640 parties × 2,000 auctions × 15 seeds is 19 million hashes at each operator in each round |
| the next head covers the commitments | The next result would depend on them, a proof would take ten minutes, and a rule's last round would have none |
| a proof in zero knowledge about 21 AES keys | It needs the keys pinned all the same, and a proof system |
| **after publishing, the operators agree on the commitments of all seeds, five sign one root, and the log takes that** | One more small protocol, and one more file for each shard |

We built the last: [vouchers](../docs/protocol/computing.md#vouchers). The count of three holders is made by the operators at the time, over links of the keys that are current.
What reaches a verifier has five signatures on one statement, so a retired key is worth one signature of five, as it is for a head.

## What it costs

Nothing is added between the close and a result, and nothing to a sheet. The pads are as they were. The work starts a second after a record is stored. By count:

| | |
| --- | --- |
| hashes at an operator | about 30 for each private output, and 45 for each recipient in a shard |
| sent to each peer | 5 × 32 bytes for each recipient in a shard. With 4,000 of those, 3.8 MB to all six, or 10 bytes for each of 400,000 bids |
| in the log | one entry of about 550 bytes for each shard. Operators take turns to submit it |
| stored | 32 bytes for each recipient in a shard, and one certificate |

A recipient rebuilds its own 21 trees from its keys, so the operators keep one leaf for it, and not 21 paths for each output. One operator's commitments for 4,000 outputs to 4,000 recipients took 110 to 190 ms of one core, in a test build on a busy machine. We have not timed a whole round with vouchers.

Commitments are salted with a second stream. Without that, two cheaters would know 20 streams, and find the last from its hash in 2³² tries.

## Keys and members that change

A proof names its genesis and holds the keys that signed it, so it stands by itself. A stored voucher needs no seeds, and a newcomer can fetch it as it fetches records.
When rosters can change, the verifier must follow them from the genesis to the window's, as for any head.

At first the voucher was only stored beside the record. Retired keys add up, though, and five of them could have signed a second voucher that nothing would tell from the first.
So it also goes into the log, which takes a shard's vouchers in order and none for the past. A proof does not carry the log, since a path to today's block grows with every block.
Whoever fears five stolen keys checks it with `verify --record`. When the log is pruned, its archive must keep these entries.

## Receipts

The proof of a saved bid is the sheet and the receipts that the client counted, and `verify` counts them again by R5. The value stays encrypted. A sheet names an auction by its number,
and nothing short that is signed lists a round's auctions. So the file shows the parameters only once there is a result, which it then includes.
