# A carrier number was misread, and opened a second account

**Found by** two independent tests, one of access and one of files as people save them.

**How it showed.** A list with `161234.0` invited MC-1612340, which won the private load. A suspended `123456` came back as `MC-123456`, and `MC-123456` as `MC-123456-C`. `MC 654321 / USDOT 2345678` held neither number.

**Cause.** One function joined all of a text's digits, and took all its letters for the register. The ledger compared two numbers in one direction only.

**Mend.** `CarrierNumber` reads words and numerals, and refuses what could be another number. Lists, `apply`, the phone and the ledger all use it. The ledger's rule and the directory change under protocol 15: see [the decision](../5070-reading-carrier-numbers.md).

**Tests.** `account::carrier_number::tests`, `no_other_spelling_of_a_number_opens_a_second_account`, `accounts_that_share_a_number_from_the_first_protocol_keep_it`, and on real processes `a_list_means_the_company_that_has_its_number_and_a_revoked_one_is_shut_out`.
