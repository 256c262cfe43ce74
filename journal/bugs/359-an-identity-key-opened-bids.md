# The public record and an identity key opened a party's bids for good

**How it showed.** A seller bid in round 0, and only got an output in round 1. The record of round 1 and the seller's identity key then gave its floor of round 0, without any seed or folder.

**Cause.** One set of keys served both a party's bids and its outputs. A recipient without a sheet had that set wrapped to its identity key in the certified results, which are kept for good.

**Mend.** [That of finding 51](351-an-award-lost-with-the-folder.md). Outputs have keys of their own, and the pad keys of bids are never published in any form. Once the seeds are erased, only the party's folder opens its bids.
Its key opens its outputs for good, and so whatever a rule's outputs tell it of its own bids. Whoever may read those with the key alone, a thief of the key may too.

**Test.** `the_record_and_an_identity_key_open_the_partys_outputs_and_not_its_bids` in `lab`'s `output_keys`. The first demonstration unwrapped keys from the results, which no longer have any.
So this test takes the keys that the record and the identity key do give, and tries them on an output and on a bid.

**Cost.** None beyond that of finding 51.
