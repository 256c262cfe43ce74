# 4021. The other transfers, through the fetcher

## The problem

[205](205-one-fetcher.md) gave four transfers one loop. Snapshots, the log's old blocks, vouchers and a sibling's records still had their own, and four
inboxes kept a peer's answer in four ways. We guessed that moving them would save 500 lines.

## What was built

Most transfers know their sources beforehand, and a whole `impl Fetch` is longer than the loop that it replaces. So `host::InOrder` takes a list and a function.
`host::Answers` gives a peer one place while its answer is awaited. No message has changed.

| transfer | now | its defence, as before |
| --- | --- | --- |
| a snapshot | one peer at a time, in a task of its own | a piece proves itself and is taken from anyone; the wait doubles with each failure |
| old blocks | one lap for each answer | peers take turns, so to give little gains nothing |
| a voucher's page | all peers at once (`Overlap::AllAtOnce`) | it is given up only after a whole lap, once a quorum lacks it |
| a sibling's record | our own operator is the first source of `state_sync` | a hanging disk has 2 s to itself |
| a carry, a rescue | `InOrder`, and one function to call a shard | unchanged |

**It saved about a dozen lines, and not 500.** The callers lost about 135, and `host` gained about 120. What is long in a transfer is how it checks an answer and bounds its cost,
and no two do that alike. The gain is that turns and pauses are written once, and tested in virtual time.

## What behaves differently

- A running control node turns to the next peer for a snapshot when its patience ends. It used to wait for its next heartbeat.
- A peer's false page of a voucher is checked once a lap. It used to be checked as often as it came. Laps are 250 ms apart.
- A live window's record used to be asked of the siblings and the peers at once. Now a sibling that offers records has up to 2 s to itself, as it had for old windows.
  That saves a copy over the wide network. A sibling that calls later waits for the next lap, which is 4 s at most, and was 250 ms.

We timed none of these.

## What we did not do

| option | why not |
| --- | --- |
| Ask for a voucher's page one peer at a time | It would send one page in place of six. But a cheater that answers just inside the hedge would slow each of a year's vouchers |
| Check a page within the wait for it | Our first version did. On a starved machine the timeout would cancel every check |
| `records::batches` on the fetcher | It gets many things from all peers, as `client::download` does. The first attempt to succeed would cancel the others in the middle of their stores. It shares only `Answers` |
| A sibling as a source of vouchers | The fetcher waits for every attempt before it gives up, and a sibling's disk may hang for good. The sibling keeps its head start and its last word |
