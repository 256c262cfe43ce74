# A worker gave up its own dials

**How it showed.** At a round trip of 16 s, bids were saved and the window closed, but no result came. Every worker waited at its first exchange for the five minutes that were left of the run.
A second run showed that a worker had no link for the computation after 160 s, although its control node had all six after 50 s. So [finding 292](bugs/592-no-link-over-a-long-round-trip.md) was not wholly mended.

**Cause.** A worker whose questions go unanswered for 18 s [takes itself for replaced](bugs/573-a-replaced-worker-keeps-its-quic-places.md). It drops its links and its dials, and dials one of another kind. When that is answered, it drops that one, and dials the first kinds again.
Those take two round trips and the answer a third, so it gave up before they were made, over and over. That follows from a reading, and from the mend's effect. The switches themselves are not logged.

| option | against |
| --- | --- |
| Wait longer | Any limit is too short for some network, and a replaced worker keeps its successor's places for as long |
| Follow the measured round trip | A worker with no link has no fresh measurement |
| **Double the wait whenever it has given up wrongly, up to 16 times** | It never comes down. So a worker that has sat out four outages, and is then replaced and runs on, keeps those places for about four minutes |

**Result.** In one run at 16 s, both workers of the operator that was watched had all six links for the computation within 106 s. They lost them once more, and had them at every look from 187 s on.
The log took about seven minutes to agree on the window, and the run ended just after that. So a result at this distance has not been seen.

**At 12 s**, an independent check saw right results in both of two runs on 875e947f. The set-up was that of [780](780-an-independent-check-of-the-path-of-a-sheet.md), on a busy machine, with a worker and a control node restarted before the close.

| two first bids, saved | a posting with terms, saved | the close | its results |
| --- | --- | --- | --- |
| 136 and 184 s | 292 s | 196 s | 179 s |
| 145 and 146 s | 245 s | 159 s | 159 s |

Bidders had `--patience 850`. The window was closed by hand once all was saved, so this says nothing of a bid shortly before a scheduled close. The posting's own round was not run.
No run was made at 12 s without the mend. A reading of it found no mistake: the patience decides only which links are dialled.

**Test.** `a_worker_that_gave_up_too_soon_comes_to_wait_for_a_slow_handshake` covers only the counting. No test in the tree runs workers at such a distance.
