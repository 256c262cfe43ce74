# Quick checks, and a crate for the records

## The problem

CI had grown from 7 minutes to 40. On 32 cores, at 4760f03e:

| step | processor time | wall time |
| --- | --- | --- |
| building 107 test programs, incrementally | 112 min | 5.5 min |
| 2,457 unit and simulated tests | 182 min | 11 min, beside builds. One test of 447 s started last |
| 558 tests on real processes, eight at a time | 61 min | 10 min, beside builds. They mostly wait |

## What changed

- **One program of integration tests for each crate.** The files stay where they were, and `tests/main.rs` names them. So no branch had to follow a move.
  Three programs stay apart, since they count a whole process's memory or descriptors, or must not share a process with busy threads.
- **Real tests run beside the simulated ones.** Those now run in Linux's idle class, which yields a core at once. Before, a machine was either computing or waiting.
  The reason for the old order was that real processes miss closes on a busy machine. With a load of 100 from builds at `nice 5`, none of the 558 missed a deadline.
  One was killed from outside, and in a later run another ended without a word. The likely sender is the scenarios' clean-up, which killed
  every process number that it had noted, even of nodes that had ended. A machine with 32,768 numbers gives them out again several times in one run of CI.
  It now kills only its own children. That this was the sender is not proved.
- **Twice as many real tests at a time.** One takes 0.8 cores on average, and had four.
- **The longest tests start first**, by name.

## What did not help

Profiles of the five dearest suites are flat. Signatures take a fifth, the allocator a sixth, and no function of ours over 6%.
A faster allocator would gain perhaps a tenth, but the tests that weigh the heap need their own.

## The records

`worker/src/shard/records` was 5,000 lines inside the circle around `ShardServer`. It is now the crate `records`, which owns that state and its tasks.
It needs eight things of the worker, which the trait `Server` lists, and sees a gateway's parties through two more traits.
The move was meant to keep the hash of the circuits, and its commit says that it does. It does not: two hashed files import `Latest` from another crate now.
The frames between counterparts changed too, since eight variants of `Note` became one. Format 13 covers both.
