# Five hops from the close to the agreed set

**The problem.** With everyone 60 ms apart, a hop is 30 ms, and nothing can be computed before the log has fixed the set. On paper that
took six hops: the seal to the holders, the holds to the author, the held seal to the leader, the block, and two rounds of votes.
`crates/lab/tests/hops.rs` counts them in the simulator, with bidders racing the close and nearer to some operators than to others. It
found 8.7. A sheet that reached one operator before the close and another after it was thrown away by the second, which then fetched it.

## What changed
- **Late sheets are kept** (`intake/src/late.rs`). They are checked as for a receipt, have a quota of their own, and stay in memory, apart
  from the store, until a peer's book lists them. We keep them apart because all that is in the store is journaled and turned into shares.
- **Signed seals and holds go to everyone** (`intake/src/assembly.rs`). A worker that has five held seals hands them to its control node.
  Once that has them for every shard, it offers them to its log, which proposes them at once if it leads, and otherwise drops them a hop later.
- **Authors still submit their own**, and again as soon as they see a hold voided. That used to wait for a timer of 300 ms.

No rule of the ledger changed, and no statement is signed under weaker conditions. A leader's own hold goes through its commit like anyone's.

| hops until the last sound worker's ledger has the set | before | after |
| --- | --- | --- |
| nobody faulty | 8.68, and 12 fetches | 5.24, and none |
| three shards | not counted | 5.28 |
| the next two leaders dead for a second | 8.69 | 5.28 |
| the next two leaders 500 ms slow | 8.69 | 5.31 |
| two liars | 8.65 | 5.27 |
| two who void their holds at the close | not counted | 9.66 |
| 1 s a hop, where no sheet happened to straddle the close | 6.13 | 5.01 |

These are one seed each, in virtual time, with flushes of up to 1 ms and no cost for computing. The fractions are flushes and jitter.
Five flushes lie in a row: the author's last commit if one is pending, the hold, and three votes. Each guards a signature.
Leaders that fail at the close are in [the next entry](133-how-long-to-wait-for-a-leader.md).

## What it costs
A worker gets 36 holds for each shard in place of 6, and checks them until it has five seals. The authors' copies reach the next leader
before the first block is final, so most seals are now in the log twice, and the second copy is refused before any signature is checked.
Letting authors wait a moment would avoid that, but then a leader whose worker is down would cost a timeout, and not one hop.

## Considered, and not built
- **Every operator submits every seal.** It needs nothing new in the log, but operators pick different holds, so up to 49 entries a shard would be ordered.
- **Four hops:** the leader proposes bare seals while the holds travel, and voters wait for the holds. But the log would then no longer prove
  that a book is held, and a cheater's seal that nobody can hold would fail an honest leader's view. It would save 30 ms.

## Wrong guesses
- *That the tests of cheaters would still mean what they said.* Four of them asserted that some seal was refused, which the second copies
  now make true of any run. They now name the reason and the signer. That showed that the cheater who voids its holds no longer voided any seal
  in that test, so it now also announces its new life at its own close, a hop earlier.
- *That a seal can be kept back by not submitting it.* Its peers now do that for it. The cheater who keeps its seal back sends it with a bad signature.

**Still slow:** a bidder that sends a sheet to one operator only, in the last moment, costs the two hops of a fetch.
