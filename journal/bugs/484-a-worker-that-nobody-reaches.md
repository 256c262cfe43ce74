# A worker that nobody could reach said that it was ready (finding 184)

## How it showed
An independent tester of the operator's tools closed one worker's port with a firewall. 40 s later its `/ready` was true, and `status` said that it served its shard. With two other workers stopped, no bid could be saved.

## The cause
A worker's health looked at its control node, its disk and its records, and never at its counterparts. Far from a close they may exchange nothing, so a cut link looked like an idle one.

## The mend
Every 2 s a worker puts a short question to its counterparts in each shard (`worker::shard::reach`). If fewer than four have answered within 10 s, it does not report the shard as served, and is not ready.
An answer shows that both directions work. Only reports depend on this, since the mend of [212](512-no-drain-when-unreachable.md): whether a worker wants a sibling's records still depends on its own disk alone.

## What it cost
A worker sends twelve short messages every 2 s for each shard, also when idle. They are of kinds that it had. While three operators' workers are away, the other four also say that they are not ready, and `drain` waits.

## The test
`a_worker_neither_is_ready_nor_serves_while_too_few_counterparts_answer_it` (worker) cuts each direction in turn, and fails without the mend.
