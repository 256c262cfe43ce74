# Default quotas pass for chosen ones (finding 1952)

**How it showed.** An independent test of the operator's tools found it. After `admin shards`, `admin limit --memory` or the revocation of a 65th carrier, `admin succeed` from `lane` to `freight` failed with "3176114 bids of 157163". A later `admit` no longer cut the earlier members' share anew.

**Cause.** The ledger does not record whether a quota was chosen. Both commands knew a default by its being equal to today's, which those changes move.

**Mend.** `admin/defaults.rs` works out the defaults of every state that the ledger still shows: the first and the present capacity, each number of shards, and each size that a role has passed, with revoked members and the registrar's budget. `succeed` takes any of them for a default. `admit` cuts one anew if it is larger than today's. It raises none, since that would take the room that `--memory` was raised to make.

**Cost.** A quota that was chosen to equal an earlier default in all its numbers now passes for one. Where a member's quota is above the default, `admit` makes a few more forecasts.

**What else we looked at.** Judging each number by itself would shrink the sheets of a broker whose bids were chosen. Taking every step of the cut for time as a default would take most small chosen numbers too. Moving the defaults along with the capacity would leave `--memory` unable to make room. None of these was built.

**Still open.** The ledger forgets capacities between the first and the present one, and earlier periods and networks. A default that depended on one of those still passes for chosen. So may one that was cut for time at another size of its role, or an earlier default in a deployment that has a pool and over 1,024 parties. It then stays as it is. If it does not fit the successor, `succeed` changes nothing, and asks for `--bids` or `--sheets`. The whole mend is a mark in the motion and the ledger, which is a change of protocol and has not been tried.

**Tests.** `an_earlier_default_follows_a_successors_capacity`, `an_earlier_default_is_cut_anew_and_a_chosen_quota_is_not` and `earlier_defaults_leave_new_room_to_those_for_whom_it_was_made` (cli). `a_default_that_was_given_between_two_changes_of_memory_follows_a_successor` is expected to fail.

**Since mended.** A rule's version now belongs to a round ([2280](../2280-a-version-belongs-to-a-round.md)), and each quota says whether it is a default (`Quota::is_default`).
