# A budget for decoding, and two smaller holes

**The problem.** An independent attack sent a bidder one frame of 64 MiB, which took 1 GiB to decode. It was a list of auctions without
parameters: two bytes each on the wire, and 32 in memory. Every list of lists, strings or byte blocks has that shape, so the log's blocks, a peer's
routes, a record's books and a bidder's own requests were its siblings.

| option | |
| --- | --- |
| smaller frames | divides the cost, and leaves the factor |
| a length limit on each field | exact, but the next field will be forgotten |
| a fixed ratio of memory to bytes | the attack's frame is a well-formed honest listing, only longer. Any ratio that stops it refuses short honest ones |
| a counting allocator | needs `unsafe`, and cannot fail an allocation without aborting |
| a deserializer that charges each element's size to a budget (kept) | 200 lines that only pass calls on. No message type has to know |

The budget is four times a link's largest frame, since a list of small numbers honestly swells fourfold, and 128 MiB for a bidder. A list that cannot fit is refused
at its first element. What a node reads from its own disk or its own operator has no budget. Nor do log entries, which are at most 1 MiB,
and on whose fate all nodes must agree whatever their word size.

The danger of a budget is a message that is valid and can never be delivered. A cheating leader can have blocks of 2,048 empty entries ordered, which swell 32-fold.
They stay within the budget only because the log packs its frames by weight, in which an entry counts 1 KiB.

One sibling was not in the decoder. A bidder queued up to 64 receipts or refusals, of 64 MiB each. A large one now waits until that queue is empty.

## Keys of small order
We verify by ZIP-215, under which a signature of zeros holds for any message under a key of small order. `admit` took such a key, and anybody could then
bid as that party. The check is in `PublicKey::from_bytes`, so it also covers cluster files, motions and handshakes. It compares bytes with the seven
values of y: decompressing would let a cheater order 30,000 square roots with one entry. A test ties that list to the verifier, on each of the 14
encodings.

## One key for every kind of link
An operator's one key serves eight kinds of link, and only a first frame told them apart. Each now has an ALPN name. The kind is a field of a link's
`Limits`, which every dialler and listener already had to state, so a listener cannot forget the check: a link that is admitted under another kind's
limits is over before it has carried anything. We know of no attack that this stops today.
