# 1731: One load goes to two carriers, if two folders have it under two versions (open)

**Found by** an independent test of the mends.

**How it showed.** Two folders of a shipper got the same two loads with `first_round=3`, and one had accepted the successor. Both versions closed on one clock. Each listed both loads, and two carriers won them. It showed in three runs of three, and 8ac24a05 has it too.

**Cause.** `drop_rivalled` looks only before it signs. Both folders see nothing, and neither looks again.

**Mend.** None was tried yet. A folder should look again once its posting is saved, and one of the two withdraw.

**Test.** None yet, since it is a race. That of 1732 has the same two folders.
