# `day.py` called a refusal a wrong result

**Who found it.** A run of 10 s rounds refused 578 sheets, and its check called 281 results wrong and 1,004 missing (journal 4112).

**Cause.** Each party compared its results with the bids that the script had planned. A refused bid then changed the winner, and its sender never got a result.

**Mend.** Each process reports its parties' lowest saved prices and the results that they have read. `benchmarks/day_results.py` judges each result by those. A result is missing only if it is owed for a saved sheet.
A run with a wrong or missing result exits with 1. One that only lost planned sheets exits with 3, and lists them.

**Test.** The examples in `day_results.py` and `departures.py` run under `python3 -m doctest`. On real processes, at a scale of 0.004 to 0.01, the player was paused twice. The machine's load average was 36 to 180.

| code | unsaved sheets | wrong | missing | exit |
| --- | --- | --- | --- | --- |
| f4d25702 | 34 | 0 | 43 | 1 |
| mended | 41 | 0 | 17 | 1 |
| mended | 10 | 0 | 2 | 1 |
| mended, in rounds of 12 s | 4 | 0 | 0 | 3 |
| mended, with `--awake` | 40 | 0 | 0 | 3 |

The old check called no result wrong in this small run, so only its false count of missing ones was seen.

**Still open.** A player that has fallen behind can still report results as missing. Two causes were read in the code, and neither was traced.
A shipper that wakes from a doze a round late skips the round of its own load. And the players stop one period after the last close, even if results are still owed. The summary's `missing_in_rounds` says where to look.
