# Ordering amendments without reservations (not built)

## The problem
A process must win a quorum before it signs its first bid. That takes rules V1 to V6 and the appeals, twelve messages and some 2,200 lines.

## The option
A process signs at once. Its sheets in one window are a *stint*, and each names the highest version of every other stint that it has seen. A receipt lists the party's stints, and is *clean* if none of them is unknown
to the sheet and ignorant of it. Five clean receipts win the stint, the next sheet confirms that, and sheets rank by the greatest confirmed stint that they name.
Two sheets that know nothing of each other cannot both have five clean receipts, so confirmed stints form a chain.

A model of seven operators and five sheets found no fault in 19 million states, and each of seven weakened variants failed. It left out restarts and liveness.

## Why it lost
- **It narrows P28.** With two silent cheaters, one operator away, a lost folder and a hidden sheet, a new bid can lose to the hidden one. The bidder is told, but today the close moves instead. Any design that does not wait has this.
- A stint's first bid is called saved only after two saves in a row.
- It changes sheets, receipts and the order of bids, which manifests, rescues, postings and the audit all share.
- What it would save is now small: [one exchange in a round, and a few bytes beside each sheet](832-what-a-party-costs.md).

Simpler forms fail outright. Five clean receipts without a confirmation are refuted by two sheets that cross. Clocks misorder two honest processes. To prefer the sheet that is in more seals can prefer a hidden one.
