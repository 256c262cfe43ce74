# A worker that mends a damaged record at its start exits with 1

**Open.** An independent test of the operators' tools found it at f4d25702.

- **Rank:** crash. **Promises:** P37, P253, P38. **Script:** `verify/findings/operator/damaged_record_crashes_worker.py`.
- **What happens:** A worker is killed just after storing a round, and a bit of that record flips. At its start it fetches the record, and ends with "error: journal intake-d0-r0-s0-1: No such file or directory".
  The runbook says to replace the folder of a node that "exits and names a journal", although this one is sound.
- **Cause:** The gap filler runs before `live_once` has opened the windows. `Archive::store_fetched` makes and destroys the window's intake journal, while `live_once` finds the window agreed and not stored, and opens the same journal. `is_live` is asked only before the download.
- **Repeated:** 2 of 2, each at the first start, and once in a random run. **Control:** 15 such starts without damage. Damage to a record that is not read at the start did not show it.
- **Proposed mend:** Have `window::open` take `storing_fetched`'s turn and look again, and `store_fetched` ask `is_live` under it.
