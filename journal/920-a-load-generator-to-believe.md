# A load generator that can be believed

## The problem
The player gave its clients their versions, which hid the cost of reservations and rule V5. `load` could play only Tidewater's generator, and its parties took turns once open files ran short. Nothing said whether a wait was the
cluster's or the player's.

## What was built
- **`--choose-versions`.** An amendment must then be signed after what it amends. To sign all of a party's sheets in turn would bound it by its syncs, so only a moment that amends waits for those before it.
- **`load --workload`** deals a folder out to the slices, and a slice starts players as `run` does. A second generator in Rust lost: the market is defined by `nation.py`, and two would drift apart. The price is that each machine reads all rows, about 1 GB for
  a national round (estimated).
- **`player_lag_ms`**: how late an idle task runs in the players, around each close.
- The history's writer runs at a lower priority. At the lowest it fell 30 s behind at 35,000 sheets a second on a busy machine, so it is now only five steps down.

## Region, on one quiet machine of 32 cores
Single runs at 60 ms with two lying, on the day's commits in turn. The first and the last were checked by the oracle.

| | results, s | receipts, p99, s | lag, p99, ms | operators' CPU, s | unsaved |
| --- | --- | --- | --- | --- | --- |
| the new door and client | 2.4 | 5.0 | 135 | 814 | 0 |
| half an hour later | 2.5 | 6.5 | 115 | 940 | 0 |
| the same with three workers an operator | 3.7 | 7.0 | 487 | 1,390 | 6.6% |
| one worker, cheaper links, and versions reserved beforehand | 2.5 | 4.4 | 160 | 738 | 0 |

In the second run, receipts took over 0.75 s only in the window's first 12 s. In the last 30 s their p99 was at most 243 ms. We guessed that the cause was 10,000 parties reserving at once, and moved that ahead of the
opening. **That was at best a part of it**, as the last row shows. The rest is not profiled.

The players and the checks use about as much processor time as the operators. Results are published at 1.8 s, and the last party has them 0.6 s later, with a lag of 0.15 s at each step. So on one machine the player is a part of Region's
wait, and with three workers the machine is simply full. It is not yet shown to be no bottleneck: that takes machines of its own.
