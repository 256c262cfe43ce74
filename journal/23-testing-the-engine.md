# Testing the engine

## The problem

The engine has to agree with the central interpreter on every program, and seven copies of it have to agree with
each other on which gate takes which triple. It was written before any source program could be compiled.

## What is in place

- **Random programs in the core form**, 400 of them, with nested lists, loops of uneven length, releases in
  bodies, two stages, state and aborts. The test fails unless each operation occurs both in the clear and on shares.
- **A committee of one that scatters its bits.** The plain test committee keeps a bit in plane 0 and zeros in the
  other two, so it cannot see a gate that mishandles those. Ours makes a bit the XOR of three random planes, which
  obeys the same linear rules as a real share. A fault planted in plane 1 of one kind of gate failed 4 tests.
- **Five real operators** in the simulator, with sealed bids, proofs and pads, on 8 of the random programs.
- **A fingerprint of every AND's operands, in order**, pinned beside `Compiled::VERSION`. A program's hash names
  the program, not the engine that runs it. Two engines that order gates differently would give one triple to two
  gates, and the openings would show the difference of their operands. So a change of order must change the hash.
  The test earned its place at once: skipping statements whose results nobody reads looked harmless, and moved it.

The fingerprint covers only what those programs reach. It is a guard against accidents, not a proof.
