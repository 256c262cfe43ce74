# Filling `capacity` and `market` by sender

## The problem
These rules took 131 and 133 exchanges. At 60 ms that alone is the target of 4 s.

## What was built
Both rules now fill each sender's offers beside the work on the price, and no longer after it. A sum with zero takes no gate, which wide gates did not see.
These are exact counts at Tidewater's size, with the same outcomes. The seconds are the forecast of `explain`, and were not timed.

| | exchanges | opened bits a bid | products a bid | forecast, s |
| --- | --- | --- | --- | --- |
| `capacity` before | 131 | 2,101 | 3,902 | 5.96 |
| the new rule | 106 | | | |
| **and free sums with zero** | **103** | 1,993 | 3,863 | 5.13 |
| `market` before | 133 | 2,118 | 3,874 | 6.07 |
| **with both** | **107** | 1,944 | 3,677 | 5.03 |

That form drew the warning `wraps`, since the checker does not follow how two totals are related. The rules now saturate and mask there, and take **104 and 107** exchanges, for 1 to 5% more gates.

**The target of 4 s is missed.** The search for the margin takes 72 of the exchanges. The worst case of one auction rose, from 1,024 to 1,119 exchanges and from 1,185 to 1,247.

## What failed
- Forms with `min(tied, left -| before)` took 111 to 116 exchanges.
- Digits of five bits, or a second plain step, gain nothing on paper.
- Taking the price from the margin saves 35 bits. But the report can then no longer say that the price is an offer's, exactly as sent.

## Routes that piled up
The new rule builds more before anything runs, and the largest auction peaked at 103 MiB against a budget of 80. Most of it was the routes of pending gates. A deep circuit now runs its earlier half once they pass a limit.

| limit, MiB | none | 24 | 12 | **6** |
| --- | --- | --- | --- | --- |
| peak, MiB | 103 | 90 | 74 | **36** |
| exchanges | 308 | 308 | 324 | **314** |

A batch of Tidewater fell from 69 to 40 MiB, in as many exchanges. `lane` is too shallow to be touched.
