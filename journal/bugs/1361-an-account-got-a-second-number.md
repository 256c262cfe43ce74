# An account got a revoked party's number, and won its own load (finding 1361)

**How it showed.** An independent test of governance found it. In a successor, `carrier-100001` applied as a shipper, and became `shipper-100000`.

**Cause.** The successor's registrar began at the first gap in its own parties, and knew an account's number only if it lay between its own first and next numbers. A registrar that was named again with a higher `--first-number` had the same fault.

**Mend.** A new number is one that no version of the line has used. An applicant keeps the number that it has in this version or any other (`ledger::accounts::numbers`), and is refused rather than given a second.
An account that has two numbers already has one again in the next version.

**A second, independent reading** found two gaps, both for an account that has taken over a bare key.
- `carrier-1` still became `shipper-100000`. It cannot have `shipper-1`, which may be meant for somebody else and have outputs or state. So it is now refused a further role in that deployment. An account that has two such numbers already keeps them.
- The ledger knew of the adoption only from the owner's own record. A rewritten client that left it out did get `shipper-1`, if that was vacant. The ledger now refuses such a record.

**Cost.** It is part of [protocol 13](1360-a-revoked-account-came-back.md).

**Test.** `an_adopted_party_gets_no_second_number_for_a_further_role`, `an_account_cannot_deny_its_adoption_and_so_take_its_number_in_another_role` and `no_number_is_given_twice_and_an_account_keeps_its_own` (protocol), and `a_successors_registrar_gives_no_number_twice_and_lets_nobody_back_in` (cli).

## A further role after all, and a succession that split a broker
**An adopted party** now gets a further role under its own number, if nobody else has had that in the line and it is not below the registrar's `--first-number`. That option has always meant that those numbers are the registrar's, with any state or outputs that they have.
If a stranger has the number in the other role, no mend exists: P130 keeps both parties' numbers, and rules compare numbers.

**A succession** renumbered a bare `carrier-5` whose name was taken, and left its owner's `shipper-5`, so the broker could win its own load. An independent test of accounts gave that lead.
The ledger does not know who owns a bare key. So `admin succeed` now moves all members of families that shared a number that the administrators chose. That can rename a party whose own name was free.

**Tests.** `an_adopted_party_gets_a_further_role_once_its_number_is_the_registrars` and `a_succession_gives_bare_keys_that_shared_a_number_one_new_number` (protocol).
`an_adopted_party_gets_a_further_role_although_a_stranger_has_its_number_there` is expected to fail.

**Since mended.** A rule's version now belongs to a round ([2280](../2280-a-version-belongs-to-a-round.md)), and an account's number holds in the whole cluster. What is left is no fault: a party that chose `--keep-party` is refused a role in which another has its number, since one number must mean one company.
