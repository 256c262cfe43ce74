# One hop from computed to verified

Between a worker's last gate and a bidder's verified result there were three hops and a flush. The workers of a shard exchanged votes
on its results, the control nodes exchanged signatures on the head, each synced the five, and only then was a bidder told. At 60 ms
that is 90 ms and a disk, in a budget of one second.

Now a worker tells its own control node what it has computed. That node signs the head as soon as it knows every shard, and the
worker sends the signature with each excerpt. The bidder gathers five. The other two exchanges still happen, beside the path.

## What an early signature promises
It says: these are the results of the inputs that the log has fixed, and they follow the last window on my disk. It does not say that
anything new is on a disk. Five of them include three honest ones, and that is enough:

- **Never two.** An honest operator signs what it has computed itself or what five workers have certified. A shard's results are a
  function of the log, the sheets under its seals, the seeds and the carry before it. So all honest signatures are on one head,
  whatever their signers have forgotten.
- **Never lost.** All that went in stays on disk until the window is published *and* its record is stored. Sheets stay in the
  intake journals of those who held them. A control node keeps the seeds of every window that it has not published. After a power
  cut the operators compute the same again. This is what they did before, too: the synced head was a few hashes, and the results
  themselves were written 300 ms after the bidders had them. Nor did the old flush promise a bidder anything, since the operator
  that showed it a certificate could be a cheater.
- **In order.** A node signs only its first unpublished window. So five signatures on a head show that three honest operators have
  synced the head before it.
- **Everyone gets it.** Two cheaters can complete one bidder's five and then fall silent. The three honest signers go on voting, and
  serving the computation to laggards, until the window is published. So the other two finish, and sign as well.

The flush stays where it matters: before a worker hears that the window is published, and so lets go of anything. For the same reason
nothing inside a worker uses early results. The next stage and lasting state wait for the publication.

## The bidder
Until it has five signatures on one head it keeps each operator's first answer, opens nothing, and goes on asking everyone. Another
head under one or two signatures is just a bad answer. Only a second quorum is a fork.

A bidder may hear fewer than five operators, and could read its results from three before. So each operator sends the certificate
after its early answer, unasked. That is one more small frame for each bidder and shard. A client kept only one unread answer from each
operator, so the certificate would have pushed out the excerpt. It now keeps one of each kind.

## Considered, and not built
- **The worker signs the head**, since it has the operator's key. That saves a round trip inside one site, but only where one worker has every
  shard, and it makes a second place that must know the order of windows.
- **Each worker signs only its shard for the bidder.** Then no control node is on the path. But a bidder would check five signatures for each
  shard, and could have one shard's results before an earlier window's.
- **Dropping the workers' votes.** Three operators that have each lost a different worker could then sign no head, though every shard has five.

One case is new. An operator whose worker miscomputes used to sign nothing, and now signs a wrong head. It signs the right one as well
when the shard's certificate comes, for the reason just given.

## What was checked
In the simulator, with 30 ms between sites, from the last sound worker's results to the last bidder's:

| | hops |
| --- | --- |
| nobody faulty, one shard or three | 1.13 |
| two dead, slow, two-faced or omitting | 1.10 to 1.16 |
| with the early answer taken out, so that bidders wait for the publication | 2.16 |

The three hops from before are counted from the code, not measured. We planted six mistakes, and each failed a test: no early answer,
no certificate after it, no more asking of an operator that has answered early, results under any head believed, a fork reported on one
signature, and no second signature after a broken worker.
