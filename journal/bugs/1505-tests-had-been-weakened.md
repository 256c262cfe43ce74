# Five tests had been weakened

**Found by** independent reviews of changed tests (journals 215, 1100 and 1131).

| test | what was lost, and why | now |
| --- | --- | --- |
| The drill | It moved to HTTPS, and so tried no `http://` store | Operator 6 has one, under all the same kills and assertions. The other six keep HTTPS |
| `stages.py` | One schedule's deliberate backlog had given all four a longer limit, timed to the first client | It had been mended already: it times the last client, and only that schedule has the longer limit |
| `passes_on_the_same_keys_…` | It asked for 16 programs to be sooner, where it had asked for 32 | It had been replaced already. [The 32 never held](../1201-a-threshold-that-never-held.md), and all 48 counts are pinned without slack |
| `six_operators_found_the_cluster_…` | Its first form, which never passed, had six empty disks found a cluster unasked | Left. P124 forbids just that, and the test asserts both halves of P124 |
| `early_head` | Its 100 ms came to time only the path by proofs | **Open.** Its twin has the same limit on the usual path, and is expected to fail |

The last is a fault of the product, and costs only time. A bidder that hears just three operators waits 253 ms for five equal extracts before it asks for proofs. Without that wait, one slow operator would turn a whole market to proofs. We did not try another design. `nor_does_it_wait_for_a_timer_if_it_has_asked_for_extracts` shows it.

## Four more, when `grace` was removed
A second reader found these.

- Two tests of `intake` had come to start on a current disk, so that recovery could end before the cheaters were heard. They now restart in doubt, and get the word after 40 ticks, the first moment at which it is taken. Their limits are the old ones.
- `a_backup_and_two_forgetful_cheaters` now demands that both cheaters went on from their old disks. It passes.
- The power cut with seven operators had been given 0.5 s more. Under its old limit of 9.5 s, with administrators, it took 9.55 s. [That is mended](1875-a-tick-lost-after-a-power-cut.md).
