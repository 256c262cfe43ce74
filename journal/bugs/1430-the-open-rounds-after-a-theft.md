# After a theft the owner could not act in the open rounds, or replace its recovery code (finding 1430)

**How it showed.** The manual admitted it. What a thief had saved in the two open rounds stood, and an owner who had only lost its phone could not confirm an offer there.

**Cause.** A round had one key and one set of pads for each party, and the thief was shut out by sealing the whole party. An account was named by its recovery key.

## The open rounds
**Mend.** Rule AC9. A key that comes while a round is open names itself in its sheets there. That picks its own pads, so the thief reads nothing new, and the saved sheets keep theirs.
Each key has party seals of its own, since the second may be lost in the same round. No worker sights a version of an account above its ledger's height, so the owner outranks the thief. The later keys get room of their own to withdraw.
The commands, the page and the phone needed no new action: they bid, withdraw and confirm as in any round.

| idea | why not |
| --- | --- |
| Strike all of the party's sheets | It drops the owner's own saved bids, against P2 and P127 |
| Let the owner *disown* the old key's sheets (36ee4739) | The model held, but the owner could confirm nothing, and agents would have to learn that saved bids are void |
| Let the new key sign only sheets without a secret | That needs no new circuits, and was our first plan. But the answer in `freight_confirmed` is secret |
| Sign under the old pads | The thief reads the bids with one cheater's help |
| Look the key up in the ledger when a sheet becomes shares | The shard that clears may be behind the one that took the sheet |
| A new field in the header | Bidders of 8ac24a05 could no longer read that round's record |

**Cost.** New circuits, which differ only for such sheets, so a deployed rule needs protocol 13 and no switch. A new kind of entry. An account that changes its key can send a second allowance of withdrawals in the two open rounds, for which the capacity does not pay.

**What a thief could still do** before it is removed, and only in the two open rounds: use up the quota of bids, equivocate, or, with a rewritten client, take all draws or get more bids counted than one quota of withdrawals covers. Those are signed acts of the party, and P127 keeps them.
`a_thief_that_has_used_up_the_quota_keeps_the_owner_from_no_bid` and `a_thief_that_has_equivocated_keeps_the_owner_from_no_auction` (client) failed, until the owner could disown the old key: see [2300](../2300-a-sheet-can-replace-a-series.md).
Operators cannot tell a theft from an owner that replaces its own key. So a new quota of bids would be one for every account, which the capacity does not pay for (P245) and a hard limit forbids (P246).

**Two mistakes in this mend** were found by reading, and no release had them.

| mistake | mend | test |
| --- | --- | --- |
| An appeal for facts hashed the old key's pads. If three operators withheld theirs, a later key never got its own | It hashes the present key's | `a_later_key_gets_its_pads_although_two_cheaters_withhold_them` (client) |
| With its second allowance, a later key could have more sheets than a party seal lists. Its removal then waited for the close | No key gets more than 16,384, unless administrators grant more | `a_party_seal_can_list_all_sheets_of_any_key_and_its_sweeps` (intake) |

**Tests.** `accounts::open_rounds` (client), `accounts::theft` (cli), `accounts::tests::later_keys` (protocol) and the model `later_keys`.

## The recovery code
**Mend.** The first recovery key goes on naming the account. A record may name another, if the present one signs for it and the working keys are replaced. The new code is shown before anything is sent.
Devices of 8ac24a05 still read the record, where the new key passes for a device without a name.

**Cost.** A thief who has the code can now replace it first. Before, it could remove the owner's devices again and again, so the remedy is the same: the administrators revoke the parties.
A *lost* code cannot be replaced while P125 holds, since a stolen device could then do the same.

**Tests.** `accounts::tests::new_codes` (protocol), `a_replaced_recovery_code_opens_nothing_and_the_devices_go_on` (cli), and the phone's `trading.test.js`.
