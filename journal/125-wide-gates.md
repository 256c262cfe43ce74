# Wide gates

## The problem
With operators 60 ms apart, `lane` waited for 64 exchanges of 30 ms, and `capacity` for nearly 900. The size of the round hardly
mattered: 420 bids took 1.9 s and 400,000 took 2.7 s. A Beaver triple multiplies two bits, so a comparison of 33 bits is six layers deep.

## The idea
Open each input x under a mask a of its own. Any product of inputs is then a public combination of products of masks, and those do not
depend on the bids. So a small polynomial costs one exchange, one opened bit for each input, and one prepared product for each set of two or
more inputs that it multiplies. A `Template` is such a polynomial, and its wiring is derived from it by one routine.

| template | opened bits | products | for |
| --- | --- | --- | --- |
| `symmetric(k)`, k ≤ 7 | k | 2ᵏ − k − 1 | ANDs, counts of rivals, 7:3 counters. With k = 2 it is Beaver's triple |
| `join(k)`, k ≤ 7 | 2k − 1 | 2(2ᵏ − k − 1) | k stretches of a carry chain |
| `carry(k)` | 2k − 2 | about three quarters of that | the same, at the low end of a chain |
| `keep(f)`, f ≤ 3 | f + 8 | 8, 25, 60 | eight bits under f flags |

## Why it leaks nothing
Call a pseudorandom shared bit an *atom*. Each input has one, and so has each prepared product. The product for a set S is
d = s·t + r, where r is its own atom, t is the atom of the last input in S, and s is the atom of the rest of S.

1. Every product has two factors that are linear in the seeds' bits, whatever its degree. So the all-seven check and the proof are unchanged:
   verifiers derive both factors themselves, and neither check ever assumed that factors are independent.
2. Two cheaters lack one seed, so every atom is uniform to them. The sharing of zero hides all of an operator's products but d.
3. Order the atoms: inputs first, then products by degree. Each opened value is its own atom plus a function of the secrets and of *earlier*
   atoms. For any secrets, the map from atoms to opened values is therefore a bijection, and all that is opened is jointly uniform.

Step 3 fails if an atom masks two things, or is a factor of its own or an earlier correction. `Wiring::new` asserts the order, and
`checks/bugs` plants a shared mask and a cycle. The template and the hash of its wiring are in the block's name. So they key every mask,
and a claim cannot be relayed to another template. An [independent attack](144-an-independent-attack-on-the-changes-for-speed.md) read this
argument and found no flaw, but ran no attack aimed at it.

## Where the templates are chosen
We weighed these on paper, and built only the last.

| option | against it |
| --- | --- |
| One universal template, for one pool | Joining four stretches is a function of 7 bits: 120 products in place of 22 |
| A mapper that fuses any layers of ANDs | Each gate would decide alone that a layer is worth its price, and thousands share that layer. It would need to know which gates have slack |
| Gadgets choose their own trees by price, and the scheduler gathers ANDs that share an operand | A chain of unrelated small operations stays as deep as it was |

A gadget tries every pair of fan-ins on paper, knowing when each of its operands will be ready (`gadgets::tree`). So a flag that arrives
late joins at the root, and the layers before it are free. One rule crosses gadgets: a condition that is an AND which has not run yet gives its
factors to the choice that it steers.

`keep` is not a gate that anyone builds. If it were, a bit that nobody reads would keep its inputs alive along with its seven neighbours'.
The scheduler forms it from the ANDs that are still alive in a layer.

## Figures
`lane`, 400,000 bids, compiled for 60 ms and 1 Gbit/s, counted by `cargo run -p bulkhead-engine --example cost`:

| | exchanges | products a bid | opened bits a bid |
| --- | --- | --- | --- |
| gates of two inputs, with heats (d88db87) | 64 | 161 | 323 |
| wide gates, counting every bit as waiting | 26 | 894 | 226 |
| wide gates, counting every second bit (chosen) | 22 | 1,196 | 301 |
| wide gates when [nothing is prepared](127-a-pool-for-each-template.md) | 30 | 385 | 234 |

Both designs are in the product, and the declared network chooses. Wide gates start where half a round trip carries 800,000 bits to each peer,
which is about 10 ms at 1 Gbit/s. That threshold is a guess: we measured only 0 ms and 60 ms. [Performance](1192-earlier-figures.md) has the
times, and what the products cost.

## Wrong guesses
- **That bytes and waiting add up.** Eight streams take turns on the link, so one's bytes leave while the others wait. Pricing every bit as
  waiting gave 26 exchanges. We then counted every second bit, which gave 22. We did not time the 26 on a quiet machine, and by arithmetic the
  two are within 60 ms. For sums, which fill the link, the discount is [taken back](138-sums-and-searches-in-fewer-exchanges.md).
- **That a test of lost links was about links.** One more task shifted the simulator's order of timers, and a worker then waited 626 ms after a
  reconnection. A peer's report of its progress had overtaken its greeting, and nothing asked again. The fault was older than this change.
