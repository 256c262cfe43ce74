# 1937: An account's loads never ran under a successor

**Found by** an independent test of the clients.

**How it showed.** A shipper with an account accepted a successor and added a load. It was neither posted nor ended while the old version ran.

**Cause.** Two mends collided. A [transfer](1731-one-load-under-two-versions.md) has the highest version, and since [1430](1430-the-open-rounds-after-a-theft.md) no worker takes an account's version above its ledger's height. The tests of transfers used bare keys only.

**Mend.** That bound leaves transfers out. It is there so that the owner can withdraw what a thief has signed, and a transfer is a withdrawal.

**Cost.** A thief can withdraw a reference for good in the two open rounds, as it could by equivocating. The owner then uses another.

**Test.** `a_load_of_a_shipper_with_an_account_runs_under_a_successor` (cli).
