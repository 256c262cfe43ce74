# A displaced worker won its shards back by calling first (finding 219)

**How it showed.** An independent tester of [the mend of 195](495-a-forgotten-layout.md) suspected it, and a developer showed it in the simulator. A worker stood still until its shards had gone to a sibling. The control node got a
new disk, and the first worker woke before the sibling called. The sibling was told to release both shards, while two other operators were down.

**Cause.** The first worker to say that it served a shard got it. Nothing said which of two such claims was the later.

**Mend.** That of [218](518-a-backup-that-looks-current.md): homes have stamps, and the latest counts whenever it comes.

**Test.** `a_displaced_worker_does_not_win_its_shards_back_by_calling_first` in `control`, which failed before.

**Cost.** None beyond that.
