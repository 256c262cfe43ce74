# A retired key's word of a successor

**The problem,** found by reading. Rule G9 had a bidder sync for good that its cluster is given up, on the word of three operators. A bidder that has been away
still trusts a key that was retired meanwhile. That key and two cheaters are three, so they could lock its folder out of a healthy cluster.

| Option | Verdict |
| --- | --- |
| Sync only on the word of five | No. A bidder that has heard three of the successor could go back to the lost machines after a restart, and take their receipts |
| Send the successor's signed genesis with each welcome | It would be exact, but every bidder's start would pay for five signatures and a history from each operator |
| Sync each key's word, and count only present keys. Make it final once five have answered at all | Chosen. It is Y9's own test of whether a bidder's keys are current, and no message changes |

**What is left.** A bidder that heard three or four operators in all, and then learns that one of the three has a new key, has only two words until it hears
another operator of the successor. It cannot tell that case from the attack.

The tests are in `client::succession`, and the planted bug is `retired-key-gives-up`.
