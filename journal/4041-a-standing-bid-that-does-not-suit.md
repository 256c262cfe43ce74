# A standing bid that does not suit

## The problem

[3121](3121-standing-bids-that-fit-and-come-back.md) gave standing bids `only_suited`, and answered 409 to one that left it out while an unsuited load was open. A program for 4760f03e knows of no such field, so it stopped working.
Without the option, a bid on a load that the offer cannot haul still takes a place under the cap. That place is free again in the next round, which takes the loads in another order, unless the rule's cap counts losses.

We looked for a default that wastes no place and keeps P95: where a standing bid bids depends on no secret.

## Why none is free

Operators see the set of auctions in which a party bids. If that set is the same for every offer, and must have a suited load for each offer that suits any, it has to have nearly every load within the limits.
All bids beyond the cap must then be unable to win. So a default can waste places, show what the offer suits, or send decoys.

| option | against it |
| --- | --- |
| Pass over unsuited loads by default | A few sham postings give one cheating operator the payload to the pound |
| Send bids in order, and count only the suited ones against the cap | The set ends with a suited load, and with a cap of one all before it are unsuited. That shows as much |
| Bid on all within the limits, with a spoilt offer beyond the cap | Decoys must be sent also when every load suits. Under `freight`'s strict quota they use up what bids by hand need, and an old program sees bids in its list that it never asked for. The cap would rest on a name in the rule, which no compiler checks. Withdrawals, answers to offers and a second folder's takeover would each have to hide which bids are real |
| The same with a few decoys for each place | It has those costs, and still wastes a place in 4% of rounds if a third of the loads suit and there are eight bids to a place |
| Refuse until the owner has chosen | It breaks programs, and only if such a load happens to be open |
| **Bid as 4760f03e did, and tell the owner** | Chosen. The bid loses, as one that is too dear does. No answer is wrong, and no cap is passed |

None of the decoy designs was built. The owner sees `hindered` with the reason, and the page says so before it keeps the standing bid. Limits on the equipment and the weight have the same effect as `only_suited`, and show as much.

`one_that_does_not_suit_an_open_load_is_kept_and_shows_that_to_nobody_but_its_owner` got 409 before.

## Saved again at a stale price

A backup's copy of a standing bid is superseded once another folder has changed it. To save the copy again unchanged was no change to this folder, so nothing was compared with the open bids, which had the other folder's price and cap.

It now counts as a change of both. To refuse it whenever another folder has open bids would have kept a new device from taking over until the close. So each of those bids is compared with the one that the copy would make, as confirming already does.
After a recovery the old key's bids cannot be read. The backup is then taken at its word.

`a_backup_is_saved_again_only_as_the_open_bids_of_its_successor_are` got 200 before.
