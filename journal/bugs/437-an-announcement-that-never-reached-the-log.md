# An announcement that never reached the log voided a worker's answers (finding 137)

## How it showed
It was suspected by reading, as a way to lose saved bids, and then staged. A worker was cut off from its control node, which moved the shard to a sibling. The sibling signed its announcement, and only two cheaters got it.
The sibling and the control node were lost. A new control node put the shard back on the first worker, which went on in its old incarnation.

The cheaters showed the announcement to bidders, and voided their own answers as well. That left four. No process could reserve versions, so it could make no bid. With versions given by hand, no bid was saved before the close.
That went on for as long as the worker ran.

No saved bid was lost. When the cheaters put the announcement into the log, the worker rebuilt as after any move, and every promise held. A seal that the log has taken is never voided, and a bidder's "saved" is final.
An announcement can be logged only right after the incarnation that its signer had noted, so the chain of disks stays true. After a mere restart the next process takes the same number, and the old announcement is dead.

## The cause
A bidder takes an operator's signed announcement as proof that its earlier incarnation has ended. It cannot see the log, and nothing told the worker.

## The mend
A bidder shows the announcement to the operator whose answer it voids, each time that it does. The worker submits it if its ledger would take it, and then begins a new incarnation like any that is displaced.
Receipts, grants and confirmations now share one type for this, `KnownIncarnations`.

To have the control node restart a worker whose shard has been elsewhere would miss the cases in which the control node has lost that knowledge, or a copy of a folder has signed.

## The tests
`cheaters_who_show_it_to_bidders_cannot_void_the_workers_receipts_for_good` in the lab's `unlogged_announcement`, and `they_cannot_void_its_grants_for_good` and `nor_its_confirmations` in the client's. All fail without the mend.
`cheaters_who_log_it_later_cost_no_saved_bid` passes either way.

## What it cost
A bidder has one new request, and sends it once for each void answer. It keeps up to seven announcements with each pending sheet.

Cheaters who have such an announcement can make that worker rebuild once, at a time of their choice. It then needs five peers or the sibling's disk, just as if the log had taken the announcement at once.
