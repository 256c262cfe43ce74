# Attacking the stock and the masks

An independent attack went after secrecy and lost results: [the circuits' hash](160-a-hash-of-the-circuits.md), [a window that is computed twice](161-a-window-that-is-computed-twice.md),
[published against stored](182-published-is-not-stored.md), and above all [the stock](184-a-stock-that-outlives-the-window.md). It found no way to put a mask on two values.
It found one halt, and two ways in which the stock made a round slower than it had been.

## What broke

### One cheater could have the whole stock proved at the close
While all seven agree, blocks are made without proofs. Any peer may later ask for a block's proof, and then every operator sends its claim, with the products, to
every other. That was bounded by one window's blocks. The stock holds several windows' worth, and the requests were served at once, at no pace, on the links that the vectors need.

In `joint`'s simulator, on links of 1 MB/s, one cheater had 210 spare blocks proved during a window. It took 4.9 s, and now takes 1.7 s with the same requests.

| mend | |
| --- | --- |
| Drop requests for blocks that the window is not expected to use | Not tried. A restarted operator would get its spare stock back only by its retry timers |
| **Postpone them** | They go at the pace of new spare blocks before the close, and not at all while the streams run. A block is released as soon as it is wanted or needed |

Postponing has a trap. A peer may have 256 old blocks waiting for work, and an honest one that has just restarted could fill all of those with requests that now wait for good.
With two others dead, that window never ended. So blocks that no stream needs get only half of the room.

A cheater can still have the blocks that the window uses proved, as it could before there was a stock.

### A restarted operator got inherited blocks at 8 MiB a second
A peer may fetch once more all that a window has sent, and beyond that 8 MiB a second. An inherited block was sent by an earlier window, so it earned no credit. The tests
of restarts were all too small to notice. With 143 million products, about a round of `lane`, the restarted operator had 106 million after 0.7 s, and now has them all.
With two others dead the round waits for it. Peers are now credited for the inherited blocks that the window is expected to use. Credit for the whole stock would have given it to cheaters too.

### A large record that only two had stored stopped its rule
Two workers are dead. Of the other five, three are killed between the publication and the writing of the record. They come back, and are too few to compute the window again, since the two
that have stored it compute no more. So they must adopt it. But a record over 256 MiB was fetched only if three peers offered it, lest a cheater invent a long one. The rule stopped until both dead workers returned.

The limit now counts on top of the sheets that the worker itself holds. We saw the halt, and its mend, with the limit lowered to zero, and not with a record of that size. The test in
`lab/tests/state.rs` stages the same faults, and the planted bug `record-needs-three-holders` makes it fail. A worker that lacks 256 MiB of the sheets, or a window with that much in results, still needs three offers.

### A claim that was too strong
The ledger's comment said that the log shows three *honest* operators to have stored every window before the backlog. But an operator seals as soon as three peers have, whatever its own backlog.
So it shows three operators, less the cheaters. Two faults of any kind still leave one copy, so only the comment was corrected. This is from reading.

## What held
All of this is from reading. Beside that the staged tests of circuits, envelopes, state and the stock passed, and so did 96 unused seeds from 3,791,000, after the mends.
All 96 continued a stock, and 42 moved their circuits.

- **Positions.** A vote counts only for the first open window, a cursor is final once its window is agreed, and a forgotten window has none. Restarts, empty disks, adoption and moved shards
  never supply a position, so they cannot supply a wrong one. A window that founds a stock under one serial may continue one under another, and the two share no name.
- **State that outlives a computation.** The engine's cache of bytes for each bid is shared between serials, and picks the batches. It depends on the program alone. Routes are numbered by a counter
  of the whole process, but the numbers are only looked up. Floating point is only in forecasts and prices, and the machine calls neither.
- **Spilling** changes the order in which lines are read, and they are sorted again. Only the agreed lines weigh.
- **Envelopes** depend on who bid in earlier stages, also at a worker that adopted those. A record with one sheet more than its books is refused, and a party's key never changes.

On real processes, the old demonstrations did no harm: both rules that killed the workers were cleared, the bank that never bids read its output, and a bid that was typed during an outage
went to the round that was listed, whose close had moved.

## Suspected, and not tried
- Blocks of templates that the bids have stopped using are never dropped. They count against the stock's memory, so they could keep a worker from preparing ahead until the next epoch.
- In the window that fills a stock, a cheater is credited for all of it, and may fetch that at the close.
- Releases with one line retuned were not built again, and no other processor architecture was tried.
