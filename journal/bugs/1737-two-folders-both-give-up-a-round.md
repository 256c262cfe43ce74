# 1737: Two folders with the same loads can both give up a round (open)

**Found by** an independent test of the mends.

**How it showed.** In 3 of 63 rounds neither posted, and a load expired without running. 8ac24a05 has it too.

**Cause.** `is_refusal` takes a contest for versions for a short quota, which ends posting for that round.

**Mend.** A contested posting is tried again.

**Test.** `two_devices_bring_a_load_to_one_end` (cli) failed once with this symptom. After the mend, one of a first nine runs was cut off at 45 s, for an unknown cause, and 12 of 20 further runs at once passed within 35 s. Then 9 of 10 passed within 65 s. The others were cut off, so the bug is not shown to be mended. No test forces the race.
