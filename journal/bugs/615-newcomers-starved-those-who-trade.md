# Newcomers starved those who trade (finding 315)

**How it showed.** Admitting 5,000 parties cut a trading carrier from 2,602 sheets to 32.

**Cause.** Default quotas divided the capacity evenly among all who were admitted.

**Mend.** Past 1,024 members of a role, newcomers get a small quota and [borrow the rest](../956-a-pool-and-leases-outside-the-log.md). Earlier members give up half once, and borrow too. Up to that size, shares are still cut as a role grows.

**Tests.** `newcomers_take_half_of_a_traders_quota_at_most_however_many_they_are` in `cli`, and `newcomers_that_empty_the_pool_leave_a_trader_its_lease` in `client`.
