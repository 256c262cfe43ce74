# What a bidder believes, and when

A bidder talks to seven operators, two of which may lie, and must not wait for those two. The rule is one sentence:
ask all at once, and act on the first answers that suffice. What took thought is what suffices.

| thing | suffices | why not less |
| --- | --- | --- |
| party, program, listing, epoch, pad keys | 3 alike | Two liars could change `miles`, which the bidder's own program multiplies into its price. |
| saved | 5 receipts that stand together | |
| refused | 3 with the same *final* reason | See below. |
| a result | the head's 5 signatures and a Merkle path | |
| that no result is missing or added | for each auction, 3 answers that have it or 3 that do not | See below. |

## Signatures do not show that nothing was left out

An excerpt proves that its results are in the window, not that they are all of the bidder's. The options:

- Check it against what the bidder knows: its own saved bids, and the listing. One answer then suffices. But a program
  may send an output to a party that neither bid nor is a parameter, and a liar could hide that for good.
- Certify each party's list of auctions. That is a second tree over every shard's parties, on the path to the result.
- Take the union of three answers. One is honest.

We took the last, and [later](71-what-the-simulator-found.md#ten-thousand-new-seeds) found that it lets a cheater add true results that
were not asked for. An auction now stays only if three answers have it. The first answer is checked and opened while the others are on their way, and one that brings nothing
new is not verified at all. On the default `lane` round, on a machine that was busy with other work, a shipper was done
about 17 ms after its first answer (medians), decryption included.

## A refusal that is not final

The first version took "over quota" and "revoked" as final once the window was published, reasoning that by then every
honest operator knows the agreed set. Reading it again showed two holes. Refusals from before the close were still in the
tally, and an honest operator that lags goes on refusing after publication. Either way, with two liars, a bidder could be
told that a sheet will never count when it is in the set. No test had found it.

Now finality belongs to the reason and not to the time. What depends on the operator's own history (`OverQuota`,
`NoMoreReceipts`) is shown to the user as an objection and decides nothing; such a sheet ends as saved or as `Late`. For the
same reason "this key is unknown" and "that auction is not listed" are advice after three seconds, never a verdict.

## A disk may be old, not only empty

The design has a bidder jump its version "after losing its disk". A process cannot tell a lost disk from a first start, or
a restored backup from a current one. So every process, before it first chooses a version in a shard, asks a quorum for its
own sheets and adds a random 48-bit jump. It costs one round trip for each start and shard.

What remains: if a cheater hides a sheet that was never saved, and the new jump happens to be the smaller, that older bid
outranks the new one. The bidder did sign it, and is not named. A version built from the clock would close this only while
the clock is right, and we did not want a clock deciding which bid stands.

A caller may also give versions itself, as the workload player must. Then the same order again resends the same bytes, and
a different one under the same version is equivocation, as the workload format intends.

## A round that opens late
A bidder asks for a round's listing until the round is open, and its pauses grew to 4 s. After three control nodes had restarted, a round opened with
3 s of its window left, and its bidders all heard of that too late. Nothing saved was lost, but a whole round went without bids. An old test had met
this in 3 seeds of 24 all along, and we saw it only when a change moved it onto the seed that is kept. The pause now stops at 1 s. A gateway could
hold the question and answer at once, but it would then answer every bidder just as clearing begins. We did not build that.
