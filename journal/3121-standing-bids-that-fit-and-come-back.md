# Standing bids that keep to what they suit, and come back

## A cap that is spent on loads which cannot be won (2153)

A standing bid with a cap of one bids on one load in each round. If that was a flatbed's load and the offer was a van, it could win nothing.

The agent can work out `suits_load` as the carrier's client does. But operators see where a party bids, and the trailer, the payload and the first day are sealed. P95 says that where a standing bid bids depends on no secret.
To skip in silence would have broken that: a few sham postings would give a cheating operator the payload to the pound.

| option | against it |
| --- | --- |
| Skip by default | It shows sealed fields without anybody's word |
| Bid on every load within the limits, with offers that cannot win beyond the cap | It shows nothing. But it takes the whole quota in each round, and multiplies the operators' work |
| Derive limits from the rule, and have the owner send those | Limits cannot change, so a truck that is free a day later would need a new standing bid |
| A new statement in the language | Deployed rules would lack it |
| **A claim named `suits_load`, and the owner's word** | A name has a meaning, as `winner` and `confirm` have |

The page has a box, and says what it shows. It was ticked at first, which is nobody's word. Now the preview counts the open loads that would waste the cap, and points to the box. A program must say `true` or `false` once such a load is open. One that has said nothing is `hindered` while its cap is wasted.
No cap rests on the claim's truth, since the agent only bids less.

## Gone after a recovery (2155)

| option | against it |
| --- | --- |
| In a sheet, as tombstones are | A new folder cannot tell which round has the last one. One that never had any would read every round since it joined |
| In the account's record | That changes only with the recovery code, which no device keeps |
| **A sealed backup for each party in the ledger** | State: up to 512 bytes for each party that has standing bids, and 64 MiB for the longer ones together |

It is written when a standing bid changes, and not when it wins: a new folder counts the wins since, as a restored one does.

They come back switched off. Recovery is what an owner does after a theft, and a thief's device could write the backup. A second device also cannot tell whether the first is still bidding.

[4041](4041-a-standing-bid-that-does-not-suit.md) has taken back the refusal of a program that says nothing.
