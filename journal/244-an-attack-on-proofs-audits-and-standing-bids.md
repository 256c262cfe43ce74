# An attack on proofs, audits and standing bids

An independent check attacked [vouchers](234-proving-an-award.md), [the live audit](235-auditing-a-live-cluster.md), standing bids, [colleagues' tokens](238-awards-colleagues-and-digits.md)
and [successors](239-a-successor-to-a-rule.md). Each mend has a test that fails without it.

## One party could fill a control node with links

A gateway asks its control node one question about the log at a time, and the control node answers 20 a second. But when a party hangs up, the gateway drops its question and takes the next, while the
control node kept the dropped one in its queue, with its link. A party's allowance pays for 32 questions a second at each gateway.

In the simulator, one party and two gateways left an honest question unanswered after 400 abandoned ones. Before 28,000 the node held 4,096 links. Those share a bound with the workers' own, so it closed
both workers' feeds. A real node with few file descriptors would close them sooner.

| option | against it |
| --- | --- |
| a dearer question | More parties or gateways make up for any price |
| a bound of their own for these links | The queue would still be full of dead questions, and no audit would get through |
| **a question leaves the queue when its link closes** | None. The queue then has one place for each gateway |

## Where a standing bid bids is public

So that choice must depend on no secret. It depended on two.

**On its rate.** The agent left out an auction in which the rate times the parameter overflowed the field. A poster chooses the parameter, and could read the rate from where the bids stop. Under the freight rule
that takes a rate above $655 a mile, but under a rule whose parameter is as wide as its price, any rate will do. To bid the field's largest value instead would have a seller ask less than it meant to.
Now a standing bid is refused unless its rate fits at both ends of its limits.

**On a private output.** Under a rule that keeps the winner secret, a standing bid with a cap of 1 stopped if and only if it had won. Bids that cannot win would hide that, but only the rule knows which those are.
Now only a public output can count wins. Under any other rule each bid counts as one, so the cap is used up sooner.

## A standing bid that no list showed

If a caller hung up while its standing bid was being written, the disk had it and the memory did not. A colleague could so leave one that the owner could not see or remove, and that began to bid after the next restart,
whether or not the token had been revoked. The write and its effect now go on together, as a token's do.

## What is left

- The proof of a saved bid is weaker than that of an award. Two cheaters and a third key can add their receipts to two honest ones, and two do not save a sheet. No count can mend this, since an honest party may get
  only five. The [threat model](../docs/threat-model.md#what-a-proof-shows) now says so.
- Auditors' reads share a task with the log's writes. We have not measured what 20 reads a second cost on a slow disk.
- A stranger who can reach an agent's TLS port can close colleagues' connections by opening 512 of its own. The owner's port is not affected.
- After a crash only the latest voucher is checked. An older one that was being fetched just then stays torn on that worker, and is served by the others.

## What held

These were read, and the existing tests of forgery were run. We found no way past them.

- Every commitment has a salt of 128 bits from its own seed, under a domain of its own. Two cheaters lack one seed, so a column tells them nothing.
- A disclosure has the streams of one party, window and auction, and no key. An operator that overstates an output's length gets no longer stream into a file, since the leaf then fails.
- The log takes one voucher for a shard and window, under five signatures. Only the erasure of seeds waits for one, and not beyond the backlog.
- A successor takes three operators' word and the owner's acceptance. A read-only token reaches no route that places or changes anything.
