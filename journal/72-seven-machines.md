# Seven machines that really fail

**The problem.** A killed process keeps what it has written, synced or not, and a simulated disk is only as harsh as we thought to make it.
So the operators also ran on 7 VMs of 4 cores, whose power can be cut, with the bidders on an eighth.

Each run played full rounds with equivocators and planted winners, on commit e598825. Its record was audited, its results held to the
oracle, and its history to the [16 rules](88-the-independent-check.md).

| faults | rounds | bids saved | close to result, by round | verdict |
| --- | --- | --- | --- | --- |
| All 7 lose power half a second before a close. Then 3 are cut from 4, from 3 s before a close to 9 s after. Then all 7 lose power as they clear | 4 of 40 s | 1,583,900 of 1,660,256 | 9.9, 12.8, 10.8, 0.42 s | all results right; 15 rules, and see below |
| 3 are cut from 4 and from the bidders, from 2 s before a close to 8 s after | 2 of 30 s | 828,750 of 829,284 | 12.6, 0.40 s | all right; 16 rules |
| One operator after another is destroyed, and replaced by an empty machine | 9 of 45 s | 3,735,520 of 3,737,135 | 0.36 to 0.42 s | all right; 16 rules |

Every bid that was not saved was refused as late, and its bidder was told. Plants aim at the close, so some are late in any run.

**The rule that fired** was `never_guessed`: 14,631 sheets were "saved without a quorum". We had told the checker that three operators were
out of reach, but had cut them only from the other four. The bidders went on getting receipts from all seven, and a receipt needs no peer.
The round's first result came 3.7 s after the network healed. An independent check agreed that the mistake was in what we declared. The second
run is the one to which the rule applies.

**Replacing took longer than we had planned**, so only five operators were replaced under load. The other two were replaced after the last
round, and fetched the whole record from peers that had themselves been replaced. An earlier build had all seven replaced in 12 rounds under
load, with 4,961,332 bids all saved and a sound audit, but without plants or the checker.

A power cut costs about 10 s, of which 5 are the [grace period](43-coming-back-and-moving.md). Being one machine short cost nothing that we
could see.

## Again, at 78995d3
Machines of the same size for the operators, and the same checks, with the faults declared rightly this time.

| faults | rounds | bids saved | close to result (p99), by round | verdict |
| --- | --- | --- | --- | --- |
| Each of the 7 in turn is destroyed, and replaced by an empty machine | 16 of 45 s | 6,634,958 of 6,637,293 | 0.55 to 0.95 s | all right; 16 rules |
| All 7 lose power just before a close. Then 3 are cut from 4 and from the bidders, from 3 s before a close to 8 s after. Then all 7 lose power about half a second after a close | 4 of 40 s | 1,598,201 of 1,661,151 | 10.0, 13.8, 10.1, 0.57 s | all right; 16 rules |

All seven were destroyed under load, but the last came back only after the last close. Rounds were slower than before, also the one without
a fault. VMs differ by up to two times between starts, and on one machine [the code is as quick as it was](1192-earlier-figures.md).

After the second power cut the slowest bidder had its result only after **34.8 s**. That fits a [known limit](../docs/limits.md#speed), though we did not
trace it: a bidder that is only waiting asks again ever more seldom, and machines that lose power close no connection.
