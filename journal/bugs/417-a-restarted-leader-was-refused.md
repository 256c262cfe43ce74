# 417. Voters refused a leader that had restarted (finding 117)

## How it showed
A cheater kept true unilateral entries waiting, and four honest operators restarted in turn, as for an upgrade. With the two cheaters silent, the blocks of those
four were refused, turn after turn. Only one leader in seven got a block through, so the timeouts doubled with each turn, and an entry took up to 49 s in place of 10 ms.

## Cause
It came in with [the allowances](363-the-logs-bytes-were-free.md). A restart fills a leader's own purses, and its voters still remember what it has spent. So it put the
cheater's entries into a block that they could not afford. The block was passed over and paid back, and the leader did the same in its next turn.
By the rates of refill, the two accounts would have taken hours to meet.

## Mend
A leader does not pay itself back for a signer's entries in a block that was passed over. It doubles that debt, once for each lot that becomes final.
After at most six such lots the purse is empty, and from then on its voters' refills faster than its own. Nothing has to be on the disk, so this holds for a new disk too.

## Tests
- `leaders_that_restart_in_turn_beside_a_cheaters_true_entries_are_not_refused_for_long` in `consensus`. It fails without the mend.
- `a_leader_soon_stops_carrying_a_signers_entries_if_every_such_block_is_passed_over`, for a cheater that sends one short entry at a time.

## What it cost
After its restart, a leader can still lose about six views to each cheater. And a leader whose views fail six times while an honest operator's announcement
waits leaves that operator's entries to the other leaders for 140 s. That happens to all of them only if more than two operators are faulty, or the network is.
