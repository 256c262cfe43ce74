# The overload cheater aborted, and its later floods never ran

**Found by** an independent check of the promises (journal 1210).

**How it showed.** In `far-overload` both cheaters' control nodes aborted in the ninth round. Nothing would have noticed a flood that was merely empty.

**Cause.** The cheater forged a vote on postings as long as an honest one can be. Under a run's unlimited quotas that is 2^53 bytes. No honest node allocates by that number.

**Mend.** The vote is at most as long as an entry. Each flood logs its link and kind once it is sent, and `faults.py` and the example `overload` demand all 13 kinds among entries and on each of four links. That showed one empty volley: at 1 ms a hop, the first window ends before the cheater has an opening to repeat. The example excuses it, since six later windows have the same flood. The benchmark has a case of 13 rounds, which has not been run.

`faults.py --small --crowded --only far-overload` then kept all 29 rules, on the tests' build at a load of about 80. The longest wait was 4.69 s, and 218 of 3,346 sheets were late, so that run shows nothing about P50's 2 s.

**Still open.** The whole example, which CI does not run, now fails in its first setting: seven operators whose work takes time, at 1 ms a hop. Its longest wait was 725 ms, but kind 4 of notes and kinds 3 and 4 on the computation's link were never sent. We guess that the lines were still full of the flood before. Its other two settings were not reached.

**Test.** `every_flood_is_sent_on_every_link_even_if_quotas_are_unlimited`, in the lab's example `overload`. It aborts without the mend, and takes about four minutes of one core.
