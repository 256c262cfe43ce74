# After a theft the owner cannot act in the open rounds, or replace its recovery code (finding 1430, open)

**How it showed.** The manual admitted it. What a thief has saved in the two open rounds stands, and the owner can neither withdraw it nor confirm an offer there.

**Cause.** A round has one key and one set of pads for each party, which workers use before the close. The thief is shut out by sealing the whole party in those rounds (AC4), since workers learn of the removal at different times.
An account is named by its recovery key, from which its working keys are derived too.

**What we looked at.** All of this is argued, and none was built.

| idea | why not |
| --- | --- |
| Strike all of the party's sheets in the open rounds | It drops the owner's own saved bids, against P2 and P127 |
| Let the new key sign there under the old pads | The thief has those pads, and reads the bids with one cheater's help |
| Let it sign only withdrawals, and seal by key | This is the most promising, since a withdrawal has no secret. It changes which sheets count, and the thief may have used up the quota and the versions that the owner needs (AC7). So it needs a model first. It still confirms no offer |
| Name the pads in each sheet | That changes the hashed code that turns sheets into shares, and so takes new circuits |
| A record that names its next recovery key | It needs a new form of record, which the previous release's devices cannot read. It helps only an owner who is quicker than the thief. A *lost* code cannot be replaced at all while P125 holds, since a stolen device could then do the same |

**A second, independent reading** finds that a theft is outside the model, but that the first half is a true bug all the same: an owner who has only lost its phone cannot confirm an offer.

- Signing only withdrawals cannot work. The highest version stands, in hashed code, and a thief can sign the highest that there is.
- The owner could instead ask to *disown* all of its old key's sheets in the open windows. 36ee4739 searches three such rules, at four operators. On the owner's word alone, any bidder can withdraw after the close, since the ledger has no clock. If workers just seal empty lists, one cheater can keep the thief's bid, or bring back a withdrawn one.
- The third rule held: each party seal says whether its worker saw the request before the close, and all is struck if an honest signer did. That changes no hashed code. It needs new forms of the declaration, the party seal and the snapshot, and agents must learn that saved bids and postings are void. It was not built, and would still confirm no offer.
- Whoever has a stolen code can do all that its owner can. A way to replace the code would let the thief shut the owner out for good, unless the registrar had to agree.

**Test.** `after_a_removal_the_owner_can_take_back_what_the_thief_has_saved` (protocol) and `an_owner_that_has_its_recovery_code_can_replace_it` (protocol) are expected to fail. There is no request for a new code, so the second asks by an adoption, the only form that the old code can sign.
