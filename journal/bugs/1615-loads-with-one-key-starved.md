# Of three loads with one key of state, the third never ran

**Found by** an independent test of the agent.

**How it showed.** Under `state per shipper`, eight rounds ran loads 1, 2, 1, 2 and so on. Load 3 expired, and `hindrance` was always null.

**Cause.** The agent posted all that were due, and the ledger gives a key to the lowest reference. A posting that was passed over counted as none.

**Mend.** The agent posts only the longest waiting load of each key. A load that the ledger has passed over goes last in the next round, and the `hindrance` tells of both.

**Test.** `loads::changes::loads_with_one_key_of_state_take_turns` (cli).
