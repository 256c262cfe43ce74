# A price for each entry

## The problem
[Sharing time](150-time-is-shared-by-the-clock.md) cannot help with a block: every node must judge all of it, in order, before the
honest seals behind it. Each entry counted for its length and 1 KiB, so a block could hold about 2,000 of any kind. An operator's true
restarts are one such kind, and each goes to every worker.

By reading we also found that two cheaters could fill an *honest* leader's block with one entry each, if their accounts came first.

## What we considered
| option | why not |
| --- | --- |
| Honest leaders propose only what they have verified, and the first forgery voids the rest of its block | Verifying in the pool puts signatures on the way from the close to the block. And the log, the ledger and the audit must then agree on where a block stops counting |
| One entry for each shard and signer in a block | A forgery could take a true seal's place. With room for three, a few shards already allow as much work as a plain bound |
| A smaller block | A close needs five seals for each shard, in one block, or it takes two more hops |

None of them was built.

## What we chose
An entry counts for its length and a price that follows from its first bytes (`protocol::ledger::price`). The limit of 2 MiB stays, and is
now a limit on work too. Voters check it as they checked the length, without the ledger. Seals are priced at what they cost, and a block has
room for those of 64 shards and a few more. Every other kind is rare, and is priced far above its signatures.

The price is read with the entry's own decoder, since postcard takes a padded number for the plain one. A test fails if a kind of entry is
added without a price.

An honest leader gives each account a seventh of the block. What is left goes to its own entries, and to entries too long for a share.
The pool's rate limit still counts length and 1 KiB, so that an operator with many shards and short rounds is not slowed.

## What is left
A motion that five operators signed and the ledger then refused can be sent again and again, and is judged each time. To remember refusals
would make a refused entry change the ledger, which workers never see. Its price allows 31 in a block instead.

A cheater can still fill each of its blocks for ever, and a control node that restarts reads them all again.
