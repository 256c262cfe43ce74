# Reading the code as an enemy

## The problem

The system worked, and hundreds of simulated seeds passed with four kinds of cheater. But those cheaters were written by the people
who wrote what they attack, and the code had left the reviewed design in several places. So we read it afresh, invariant by
invariant, asking of each message what its worst sender could make of it. All that follows was found by reading. Each has a test that
failed before the mend, but for the last two rows, whose tests were written after it.

## What broke

| attack | effect | mend |
| --- | --- | --- |
| One cheater tells a restarted worker that it once saw its book longer. | With its accomplice silent, an ordinary restart **stopped the shard for good**. The design asked for a signature here, and books have none. | It takes three such peers. |
| Two cheaters are first to hold each book, and announce a new life before the seal is ordered. | We kept only the first four holds, so **no honest seal ever got in** while they kept winning that race. | Keep all holds, and use those that have stood longest. |
| A cheater hides an unsaved sheet from a bidder that has lost its disk, and brings it out at the close. | Both lives jump at random from the same floor, so **half the time the old bid beat the saved new one**. The design has the same hole: its jump prevents equal versions and orders nothing. | Versions follow the clock, and then jump. |
| One operator repeats an honest sheet in its book, up to seven quotas for every party. | At the default quota, 1.7 million ids for each party, held by everyone and kept in the record. It needed no bidder. | A book is not held past a repeat. |
| Cheaters and a bidder fill the sealed books, and one honest peer is quickest to serve them. | That peer's allowance ran out, and its own book could not be held. | Sheets under a seal count against nobody. |
| A cheater offers badly signed sheets, a thousand at a time. | Each was checked on the desk that gives receipts. | After one, we take no more from it in that window. |
| A cheater sends false certificates, as many as its ration allows. | A thousand checks each tenth of a second, on the control node's one task. | One for each publication. |
| A second party is admitted in a role that has one member, and bids. | The engine refuses two bids for such an input, so the deployment would have stopped for good. | Only member 0 may give it. |

The first and the fourth are the price of [books](01-books-instead-of-chains.md): what a signed chain would have proved became hearsay.
The second is the price of letting the log, and not crash vectors, void stale holds.

For the first we considered signing pages, which would let one peer prove a disk old. That is a signature on each tick of each
window, to catch an old backup that at most two honest peers can see through while two others are gone. Not built. The third
mend gives up some of the jump, 32 bits for 48, to make room for the clock.

## What held

- **No sync at the close.** A seal of an ended life is refused, and one that was ordered first closes the next life.
- **Recovery.** We tried an old process that goes on receipting beside its successor, a peer that lags in the log, and a report from a
  peer that is itself recovering. The intersection argument covers each.
- **The prover states its ends.** The point at zero is the prover's own word and counts as one of at most two lies. Any five points
  that agree include three honest ones. Answers to a cheater's several claims are functions of seeds that it holds, so they tell it nothing.
- **Masks drawn again.** A block's name fixes them, a stream takes each group once, and streams are handed out once.
- **Labels.** Every key is derived from genesis, epoch and a typed label. We found no mask whose label is outside `label.rs`.
- **Framing.** All evidence needs five signatures under one full name, and field elements are reduced before they are hashed or sent.
- **The fence and the stopped clock.** Time only decides when a view is given up. A peer cannot make a current disk look old to the log,
  since that takes our own signature on a vote that we flushed before sending.
- **The gate** ([the log's flushes](../crates/consensus/src/engine/gate.rs)). Read against Simplex's voter: a vote goes to the batcher and
  to the wire in one step, and only the voter passes certificates on.
- **The ceremony and lent seeds.** A cheater can hold it up, and do nothing else.

One thing was only nearly right. Two constants in the worker decide which gate takes which mask, and the program's hash covers neither.
A test now pins them.

## What we left

A cheating leader can fill its blocks with rubbish, which is kept for good. We worked out a budget for each leader, enforced by
voters. It has to allow for all that cheaters may send to an honest leader alone, and then still lets through over 4 MB a second, so we
did not build it. Refusing blocks with invalid entries would not do either, since announcements of new lives are valid and free.
It needs a log that can be pruned, or a way to remove an operator. The [threat model](../docs/threat-model.md) lists this and the other limits.
