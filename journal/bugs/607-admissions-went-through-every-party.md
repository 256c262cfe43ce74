# Judging an admission went through every party (finding 307)

**How it showed.** With 30,000 parties, eight admissions at once took 14 s.

**Cause.** Whether quotas fit was worked out from a map of all parties, built anew for each pending motion at each approval. A worker also copied all admissions for each one that it applied.

**Mend.** The ledger counts parties by *class*: role, intake shard and history of quotas. Sums go over the classes. Running totals lost, because they differ by round, and two of the sums depend on the number of auctions. The admissions are in
persistent maps (`rpds`), so copies share them. `admin admit --file` sends motions of 10,000, cut at fixed rows so that a late administrator arrives at the same ones.

**Measured** once, by `benchmarks/admissions.py --parties 30000` with one worker an operator on a quiet machine: the file took 2.5 s, and eight more at once 0.7 s. The 14 s were on another machine.

**Left.** 500,000 parties were refused at once, since even one sheet each is beyond one shard's default capacity. The benchmark now has two shards, and has not been run at that size. Leased quotas are the real answer. Workers
still derive output keys for all who are admitted, and default quotas still fall as parties join (finding 315).
