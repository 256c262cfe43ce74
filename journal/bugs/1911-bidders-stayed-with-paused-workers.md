# 1911: Bidders stayed with paused workers that spares had replaced

**Found by** an independent test of the mends. [1270](../1270-no-repeats-into-a-queue.md) brought it in.

**How it showed.** With a period of 10 s, every operator's worker was paused 4 s before the close. Spares took over and the close moved, but 5 to 7 of 8 timely bids were refused.

**Cause.** The kernel of a paused process still acknowledges. The bidder took its gateways for overloaded, and dialled no other for 12 to 20 s.

**Mend.** While it waits for such a gateway, the bidder stands by at a sibling. It moves there as soon as the sibling does not name the silent gateway as its home.
To move at once would have been simpler, but bidders would then go to and fro between overloaded workers.

**Result.** All 48 bids counted in six runs of real processes, five with seven workers paused and one with five. Without the mend, 2 of 8 did.

**What the first form of the mend had wrong.** In those runs 7 of 40 verdicts took about 8 s. The simulator showed the same, and a refused bid too.
- A sibling sends its calendar with its welcome. That passed for the silent gateway's answer to the roll call, so a bidder that came before the move stopped standing by, and began again 6 s later. It no longer counts as an answer.
- A sibling says that it is cut off once the paused worker has left it waiting for 2 s, which is just before the move. The bidder hung up and never called it again. It now listens on, and calls the next sibling beside it. A slow handshake is no longer given up either.
- It dialled the siblings of workers that were only overloaded. While three operators are slow and the close is over 30 s away, it no longer does.

These three were not run on real processes with paused workers.

**What it costs.** Within 30 s of a close, or with closes by hand, a silence of some seconds still costs a sibling a handshake. Seven paused workers and seven slow ones look the same on the links that a bidder has, so only a new link can tell them apart. An operator with one gateway pays nothing.
Further from the close, three workers that hang at once are left after up to 20 s.

**Three paused workers without spares.** A bid then stays unsaved for as long as all three are paused, and the bidder is not the cause. A shard moves to a sibling without a mirror only while five other operators serve it, and here four do.
It must not move: those three and two cheaters could have saved a sheet that none of the four would show ([156](../156-workers-lost-in-turn.md#what-cannot-be-done)). The bid is saved as soon as one of the three goes on.

**Tests.** In the client: `a_bidder_leaves_paused_workers_whose_shard_has_moved`, `bidders_find_the_spares_at_once_even_if_those_had_said_that_they_were_cut_off`, `a_bidder_whose_sheet_waits_dials_beside_no_link`
and `with_three_workers_paused_and_no_spares_a_bid_waits_until_one_is_back`.

## The bidder stopped standing by too soon

Two of those tests failed in turn whenever another change shifted the simulator's draws: a bid took 16 s where 15 are allowed, or 8.3 s where 5 are.
After 3 to 5 s of silence the bidder left the sibling and dialled the hung worker again, so it missed a move that came later. It now stands by during that call too.
`a_gateway_that_hangs_is_left_within_a_rush` runs nine more seeds, and the bid takes 10.5 s in all ten. That the 8.3 s had this cause is not shown.
`a_bidder_leaves_paused_workers_whose_shard_has_moved` has since passed under each of the seeds 1 to 200, in 2.5 to 4.91 of its 5 s.

## Since

[The other operators now say where the shard has gone](../3040-bidders-are-told-where-to-go.md), so a bidder stands by only near a close, and only while three or more operators are silent. The dialling of overloaded workers' siblings there remains, and so does the wait for three workers without spares.
