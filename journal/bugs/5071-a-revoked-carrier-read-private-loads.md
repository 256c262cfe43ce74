# A revoked carrier read private loads, and could not be removed by its number

**Found by** an independent test of access.

**How it showed.** A stolen folder was revoked, and its company opened a new account. `network remove` with the number succeeded and removed nobody. Four rounds later the thief saw a new private load.

**Cause.** `listed_for` asked only whether a party was in the network. A removal looked the number up in the directory, which leaves out revoked parties.

**Mend.** A revoked party has no invitation after the round that was open at its revocation. The first idea was its `until_round`, but that is two rounds on, and it would have seen loads that were posted after the revocation. To hide every round would have hidden the loads that it had won. Only that party's replies change, so this needs no new protocol.

A removal finds numbers among the network's own members. It removes all that have the very number, and is refused if one that may have it would stay. A known carrier that is not in the network gets a note, so that a removal can be repeated.

**Tests.** `a_revoked_party_is_shown_no_private_load_that_is_listed_afterwards`, and `a_list_means_the_company_that_has_its_number_and_a_revoked_one_is_shut_out`.
