# Products side by side

**The problem (finding 2129).** A product of two secret matrices took far longer under `indices(N).map` than under `(0..N).map`, for the same number of ANDs, and longer than `explain` allowed. An array is written out, so each of its 512 products was some thousands of gates of one lane.
A profile had no peak: the time went to building, scheduling and packing gates. So many were pending that the engine also ran them in parts, with exchanges for each.

| option | against it |
| --- | --- |
| Lower a map over an array as one over a list | An array's places are constants, which its types and labels rely on |
| Join like statements in the compiler | It changes compiled programs, needs the validator to follow, and leaves deployed rules slow |
| Reorder the engine's steps by depth | More values would be alive at once than the footprint allows for |
| **At a product, look ahead for like ones whose operands are there, and give them lanes of the same gates** | Results wait for their statements, so at most 256 lanes do |

Products are alike only if each bit of their operands is: the same constant, public, or shared and ready in the same layer. So a bundle loses no folding and delays no member. Additions are left alone, since joining and parting them would cost about as many gates as they have.

| N = 8, one auction, four operators | ANDs | processor time of an operator | close to result |
| --- | --- | --- | --- |
| the array, before | 584,192 | 4.0 s | 3.1 s |
| the array, now | 580,160 | 1.4 s | 0.3 s |
| the list | 580,160 | 1.1 and 1.2 s | under 0.1 s, and 0.1 s |

These are single runs of a development build on a busy machine. `explain` says at most 1.7 s. Products that depend on each other cannot be joined, and its price for their gates was not measured again.

## The demo's quotas (finding 2130)

`demo --serve` let each of 40 shippers post a whole round, and each posting reserves 16 keys of state. A rule with much state had no room for that. Working the room out in the demo would repeat six of the ledger's limits, so it halves the quota until the ledger takes it, and posts no more than that.
