# 1737: Two folders with the same loads can both give up a round (open)

**Found by** an independent test of the mends.

**How it showed.** In 3 of 63 rounds neither posted, and a load expired without running. 8ac24a05 has it too.

**Cause.** `is_refusal` takes a contest for versions for a short quota, which ends posting for that round.

**Mend.** None was tried yet.

**Test.** None yet.
