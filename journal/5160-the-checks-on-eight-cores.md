# The checks on eight cores

**The problem.** CI was laid out for 32 cores, and now has 8, with 32 GiB and 90 minutes. Below 12 cores it ran one stage at a time. Its stages had been measured one by one at 579 processor minutes, which would have taken about 110 minutes.

## What to move

We ran the 2,747 simulated tests of f4d25702 once on 32 cores, 30 at a time. They took 115 processor minutes there.

| the slowest moved | the quickest of those, s | processor minutes left |
| --- | --- | --- |
| 20 | 57 | 86 |
| 40 | 28 | 73 |
| 60 | 21 | 65 |
| 100 | 13 | 54 |
| 200 | 7 | 38 |

Beyond 60 the gain is small for each test that leaves, so the line is at 20 s. That moves 65 tests, and one more for its memory, to `make long`. The fingerprints and the five large seeds go with them. No open bug's test in Rust is that slow.
`.config/long-tests.txt` is the one list. `.ci/sets.py` makes all three filters from it, and `make test-sets` asks nextest what each selects.

## Side by side

Each kind of stage has its own lanes. On 8 cores two stages on real processes run at once, and simulations and lints have idle priority.

| option | outcome |
| --- | --- |
| Optimise the tests' build further | Rejected. Four seeds took 35 s in the release build and 42 s in the tests', which builds much sooner |
| Share built libraries between clones | Rejected. Cargo goes by files' times, so an older checkout could run a newer one's code |
| Keep installed tools outside the clone | Done. `cargo-deny`, `wasm-bindgen` and the browser's Rust are made once on a machine, and a fresh one still installs them |
| Take `cargo-deny` from conda-forge | It has only 0.19 |
| Three stages on real processes at once | They filled all eight cores, so the simulations got almost nothing. With further tests beside them, one of the phone's ran out of its four minutes |
| Five browsers at once | They timed out while other builds and clusters took half the machine. Chromium as root raises its own priority above that of the nodes beside it. Now there are three on 8 cores |

## What went wrong

- We guessed that a warm build would be small. The workspace alone takes 73 processor minutes, and the libraries only about 13. So any edit to `protocol` costs ten minutes of the whole machine.
- The first whole run shared the machine with builds and other clusters, at a load of 100 to 190. Demos did not start within their minute, and the idle simulations hardly ran. Run CI on a machine that does nothing else.
- Three scripts of open bugs stopped showing them after other mends, and two of those only because they counted on auctions' numbers or on another bug. An expected failure needs as much upkeep as a test.
- The real tests are the long path: at four at a time beside the browsers, they get under two cores. No whole run on an idle machine has been timed yet.
