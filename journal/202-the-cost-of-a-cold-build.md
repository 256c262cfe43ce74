# The cost of a cold build

## The problem
From cold, the README's demo takes about 25 CPU-minutes and its tests about 70, mostly to build. We set out to halve both, without testing less and
without slowing the release binary. **We did not manage it.** This entry says where the time goes, and which shortcut is a trap.

## Where the time goes
We timed every call of `rustc` in a cold `cargo test --workspace --no-run` at 24b9e2b. The figures are CPU seconds, user and system, from one run each on a
very busy machine. The first run stopped early because the disk filled, so the last row is known only from the second.

| | as it was | the trial below |
| --- | --- | --- |
| procedural macros, their parsers and build scripts | 406 | 47 |
| eleven crates that we never call, such as `criterion` and the OpenTelemetry exporter | 78 | 16 |
| other dependencies | 548 | 353 |
| our crates and tests, as far as the first run got | 1,134 | 964 |
| the rest of ours, mainly the lab's tests | not reached | about 400 |
| the whole command, C code included | 38 minutes until it stopped | 31 minutes |

Our own code is over half of it. The macros cost so much because `[profile.dev.package."*"]` optimises them too, which we had not intended.

## What we tried
**Fewer features.** `commonware-runtime` depends on `criterion`, `axum` and the OpenTelemetry exporter, and `commonware-storage` on `zstd`, with no feature that
leaves them out. Only a fork would remove them, and they are a small part of the cost.

**Optimising only what is hot.** The trial built macros and the eleven unused crates at level 0, sixteen crates for cryptography and the like at level 3, and the other
dependencies at level 1, each as one codegen unit. The build took about a third less, but the simulator slowed down:

| seed | CPU seconds before | in the trial |
| --- | --- | --- |
| 1 | 1.6 | 2.9 |
| 2 | 12.6 | 12.3 |
| 3 | 0.6 | 1.1 |

We had assumed that a crate which is never called cannot slow anything. But stack samples showed real calls to `atomic_load`, which is normally inlined.
The likely cause is that crates below level 2 share their instances of generic functions, so that our code linked to unoptimised copies. We dropped the
trial, and did not try the same on the release profile.

**Other ways to compile our own crates.** On `language` alone, the present settings took 25.5 s. It took 23.7 s without incremental compilation, 18.7 s as one codegen
unit, and 18.0 s with `lto = "off"`. One unit makes every rebuild after an edit whole and serial. Without LTO the tests would probably run slower, which we did not measure.

## What is left
- Level 0 for the macros alone changes no code that is linked. The 25 dearest took 358 s before and 34 s in the trial.
- Most of the lab's 21 test binaries take under 10 s each to build. Merging them could save two or three minutes at most, but would run tests together that now have the machine in turn.
- The release build was not measured. One codegen unit is the first thing to try there, and it needs the benchmark.
