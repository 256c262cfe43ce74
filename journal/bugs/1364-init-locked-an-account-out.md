# `bidder init` locked an account's folder out (finding 1364)

**How it showed.** An independent test of governance found it. After the runbook's step for a new address, an adopted party and an account's second role could not amend their saved bids.

**Cause.** `init` made an `identity.key` wherever there was none. The folder then passed for a bare key's, or for one that still awaited adoption.

**Mend.** In an account's folder `init` makes no key, and prints the one that it acts with. An `identity.key` there counts only if it is the very key that the account adopts, so folders that are locked out already work again. A role's folder may have a deployment of its own, and always has its device's cluster.

**Test.** `init_keeps_the_key_of_an_adopted_party_and_of_a_further_role` (cli).
