# The agent inside its page

## The problem
The client ran in a browser ([entry 1140](1140-the-client-in-a-browser.md)), but all that a board needs was in crate `agent`: the rule's description, the fate of each bid, the
order of clicks, results, awards and proofs.

## Options
| option | |
| --- | --- |
| a small page of its own over `client` | It repeats how a bid's status is judged, where a slip tells a carrier that a lost bid counts. Not built |
| a new crate for the agent's core | It moves nearly every file, and gives the same module. Not built |
| build crate `agent` itself for the browser | Chosen. The handlers are called through their router, with no socket |

Files, tasks and two types of axum's differed, and are now in `agent::platform`. The ordinary page got one hook, `talkTo`. Confirming, loads and the account's tab were written at the same time,
and built for the browser with no change. The agent reads some files in blocking calls, so a page holds all but the archive's in memory.

## Secrets at rest
A WebCrypto key that cannot be exported lies in the same profile as what it encrypts, so it hardly stops a thief who has the disk. A passphrase does, so the page offers one (PBKDF2, 600,000 rounds).
It is optional, since a locked phone encrypts its disk, and a carrier that must type at each opening may miss a close. A passkey would spare the typing, and was not built.
Nor were device keys that expire, or a motion that records the bundle's hash. Both change the ledger.

## Size and speed
[The manual](../docs/phone.md#size-and-speed) has the figures. The module has 9.2 MB with `opt-level = "s"` and link-time optimisation. We expected one culprit and found none: of 7.6 MB of code in an earlier build,
`core` and `alloc` had 2.1, the compiler's four crates 1.3, the agent 0.7 and the client 0.6. Only dropping the compiler would help much, and the page would then take the operators' word for who learns what.

We meant to run the module in a worker. A profile of an opening of 1.6 s shows 0.19 s in the module, of which compiling the rule is 0.08 s. About 0.5 s is the download, which
the test's self-signed certificate keeps out of the cache, and about 0.5 s two pauses of the page's polling. With all of 50,000 loads the module takes 0.83 s. So it stays on the main thread, and
the page asks what to follow before it first fetches a board.

- Back after 100 rounds with no bids, the page had all their results 1.4 s after its board, and used 2.4 MB of storage. Nothing is ever pruned.
- We feared that Chromium, which delays new WebSockets after failed ones, would let two dead operators slow the links to the rest. With two refused for 80 s, cutting all links and bidding took 0.6 to 1.0 s.

## 32 bits
Clippy lists 37 casts that can truncate to `usize` in the module's crates. We read those that a bidder reaches with an operator's bytes. Each takes a constant, a clamped value, or one that is signed or that t + 1 agree on.
The codec refuses a length that does not fit. For all 31 examples that have a family and seven operators, the page's `/v1/program` equals a native agent's byte for byte, which covers the compiler and the program's hash.
The golden vectors and the hostile decoders have not run on this target. A panic ends the module: the page then closes its storage, so that no further sheet is sent, and asks to be loaded again.

## What went wrong
- The client reads meaning into the kinds of I/O errors, and the browser's host gave `Other` for all. So a page did not back off from a node that turned it away, and did not ask a node with a new key for the roster.
  The second has a test that failed first. The first has none.
- The test expected a device with cleared storage to show its earlier bids' values. No folder gets those back from the operators.
- `strip = true` removes a section that wasm-bindgen reads. It strips the names itself.

With the tabs' lock taken out, and with a plain copy stored beside each ciphertext, the browser's test fails at the right step. `mutants.py` reads only Rust's tests, so those two are not among its patches.
Two builds of the bundle on different machines have not been compared.
