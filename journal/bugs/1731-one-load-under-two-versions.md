# 1731: One load went to two carriers, if two folders had it under two versions

**Found by** an independent test of the mends.

**How it showed.** Two folders of a shipper got the same two loads with `first_round=3`, and one had accepted the successor. Both versions closed on one clock. Each listed both loads, and two carriers won them. It showed in three runs of three, and 8ac24a05 has it too.

**Cause.** Within a version, the listings order all that folders do. Nothing ordered two versions. `drop_rivalled` only looked before it signed, so both folders saw nothing.

**Mend.** Rule D9. Before a load is posted or ends, its folder saves a *transfer* in each earlier version: a withdrawal with the highest version number, which nothing can replace. It then waits for the results of any auction there.
A folder that reads a transfer in a listing follows the load to the next version, and posts it no more. The operators' rules are unchanged, so this holds under protocol 12 too.

**Other ways.** All were weighed on paper.

- To look again after posting, and withdraw, fails if the close comes first.
- The ledger cannot refuse the second posting. It knows no awards, and one version may run many rounds while a posting waits in the other.
- One mark for all of a party's loads would take one row. But it stops nobody until it is listed, so an idle old version would stop the new one for good.
- To transfer a load when it is added would hold fewer loads. But a cancellation under the old version would then wait for a round of the new one, even if the load is not due there.

**Cost.**

- Until the old version has ended, each load under the new one takes one row of the old quota, once, and waits if that is full. An old version that is neither closed nor retired takes one quota of loads in all.
- Its first posting waits for one more sheet and two readings.
- A load is held if the old version passed its own end or the load's between the load's adding and its transfer, even if no other folder exists.
- An agent of 8ac24a05 cannot replace a transfer either, but it calls the load `cancelled`, and makes no transfers itself.

**Test.** `loads::versions` (cli), and the model `verify/models/tests/load_transfer.rs`, in which each of eight safeguards is needed.
