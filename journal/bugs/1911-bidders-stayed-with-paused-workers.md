# 1911: Bidders stayed with paused workers that spares had replaced

**Found by** an independent test of the mends. [1270](../1270-no-repeats-into-a-queue.md) brought it in.

**How it showed.** With a period of 10 s, every operator's worker was paused 4 s before the close. Spares took over and the close moved, but 5 to 7 of 8 timely bids were refused.

**Cause.** The kernel of a paused process still acknowledges. The bidder took its gateways for overloaded, and dialled no other for 12 to 20 s.

**Mend.** While it waits for such a gateway, the bidder stands by at a sibling. It moves there as soon as the sibling does not name the silent gateway as its home.
To move at once would have been simpler, but bidders would then go to and fro between overloaded workers.

**What it may cost, which was not measured.** Each silence of a second at a needed gateway costs a sibling one handshake and an idle link, or every sibling a handshake if none answers in time.
Under overload that may give back some of 1270's gain. An operator with one gateway pays nothing.

**Result.** All 48 bids counted in six runs of real processes, five with seven workers paused and one with five. Without the mend, 2 of 8 did.

**What is left.**
- The mend broke a test of 1270, which allows no dial at all while workers stand still. It stays, since refused bids are worse. That demand is now `a_bidder_whose_sheet_waits_dials_beside_no_link` (client), and is expected to fail.
- With seven paused, 7 of 40 verdicts took about 8 s, and the rest 3 to 4 s. On 8ac24a05 all eight of one run took 3 to 5 s. Refusals had begun at 9.6 s, so the margin is thin. The cause is not known.
- Earlier forms of the test paused three or seven workers at the same moment, and the bid was not saved in ten simulated minutes. With three, that is so without the mend too.
  That cluster has idle siblings but no designated spares. The cause was not looked into.

**Test.** `a_bidder_leaves_paused_workers_whose_shard_has_moved` (client) allows 5 simulated seconds. The bid takes 2.9 s, and 9.5 s without the mend.
