# What was set aside, and what it showed

Postings, intake by bidder with its shuffle, groups, new types, proofs of awards and the board were built on bcf2bd5. They are features, and one of their fault schedules failed.
They are no part of the product. History has them as the one commit 712bd5c, with their journal entries 207 and 216 to 246.

We read the attacks and checks among those entries, and their additions to the limits and the threat model, for bugs that the product has too.

| what it showed | in the product |
| --- | --- |
| One operator could leave a bidder a full frame for each shard, and a claim of more auctions than a head has (233) | **Yes.** It is [finding 105](bugs/405-a-long-answer-for-every-shard.md), and mended |
| Nobody in a real cluster can fetch all of the public record (235) | **Yes.** It is [finding 98](bugs/398-a-party-cannot-audit.md) |
| A shard that moves onto a worker which is clearing slows it down, once to 156 s (245) | Yes, by reading. It costs time, within the promised 600 s, so we did not carry over its mend, which was one more timer |
| `five-shards` at full size broke `timely` with no fault: 19% of a round's sheets were late, all due in its last 0.55 s (242) | That schedule needs intake by bidder. The product's `timely` breaks in the same way on crowded cores, which is part of finding 96. No sheet that left its client a second early was refused, so no promise is shown broken |
| An excerpt was lost when the answer to a repeated question overtook it (246) | No. It came with gateways that join their shards' answers. Here an excerpt and a table of contents have separate room |
| Abandoned questions about the log filled a control node with links (244) | No. A party cannot ask those here. The mend of 98 must mind it |
| The log's memory of recent entries took more room than a test allowed (225) | It is a bounded cache, and no leak |
| Bidders in one auction could have different closes (233) | No. A shard here is a set of auctions |
| Quotas are not exact, so a round with groups could pass its budget (233, 241) | No. The budget here rests on slots |
| Six holes in the labels and prices of posters and groups, a slow search of groups, state that posters grow, terms signed twice, and leaks of standing bids (233, 240, 244) | No. Each needs a feature that is not here |
| With 13,000 parties, early receipts took up to 20 s | Not tried here. Every bid was saved |
