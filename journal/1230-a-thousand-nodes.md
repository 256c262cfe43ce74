# A thousand nodes, and the curve from 7 to 112 machines

## The questions, written before any machine was borrowed
1,001 processes have cleared rounds on one machine, where they share 28 cores. That shows what grows with their number, but no wait and no line.

1. **Where did [the rehearsal's](245-the-curve-and-a-rehearsal.md) 14 s go?** Its shard of 800,000 bids costs 0.9 s of processor time here. Seven VMs of one core and one for the load can show that.
2. **Do a bid's cost and the wait stay flat from 7 to 28 and 112 workers, each with the same load?** One machine cannot hold sixteen such loads. One set of 112 VMs serves all three sizes.
