# The client in a browser

This was the first step. Entries [1180](1180-websocket-through-a-proxy.md) and [1181](1181-the-agent-inside-its-page.md) replace its framing, its module and its commands.

## The problem
A carrier with only a phone cannot run an agent. A second client in JavaScript would have to repeat the bidding machine, whose mistakes
leak bids or look like equivocation. So the client itself must run in the page. It already reaches the world only through a `Host`.

## What works
`make wasm-browser` starts seven operators and Chromium. With no agent, the page:

- saves a bid, and is told of a bad value;
- has a second tab wait until the first closes, and then go on from its journal;
- amends a bid from a fresh profile, which is what cleared storage leaves;
- sets the second price of both auctions with its last word in each, as a native bidder's results show.

No line of `client`, `protocol`, `primitives` or `engine` changed. The module is 9.9 MB in the development profile, uncompressed.
On a very busy machine, loading it, starting, one saved bid and one refused took 1.5 s together. Nothing else is measured.

## Decisions
**The journal stays as it is.** The plan was to put it behind a trait, since it rests on Commonware's storage and runtime. That guess was
wrong: both build for `wasm32-unknown-unknown`. So there is one journal, and the browser supplies only a `Disk`.

**blst stays too.** Commonware's `std` feature brings it, and the journal's checksum needs that feature. It and zstd compile with clang 14.

**The target chooses, and no feature does.** `host::real` and its dependencies are under `cfg(not(target_family = "wasm"))`. What both hosts
need of it moved to `host::wire`: the TLS configuration, and the cutting of frames.

**TLS uses ring in a browser.** rustls has that provider built in, so the difference is one `use`. A provider of our own on pure Rust would be
new cryptographic glue, and would not spare us clang. It was not built. `deny.toml` bans ring, so that there is one such library to audit, but
looks only at native targets. Those still have none. Whether to allow it for the browser is open.

**`Send` stays.** Without threads, wasm-bindgen's handles are `Send`. A promise is awaited in a local task, and its outcome handed over.

**WebSocket shares the port.** The first byte tells it from TLS, for one `peek` more on each call. Its framing sits inside `Socket`, below the
handshake, so the count of strangers, the handshake's 4 KiB and the queue of bidders apply unchanged. The request gets 4 KiB of its own.
Every listener takes it, a control node's too, but only for the kinds `Bidder`, `Registry` and `Roster`, and never with QUIC.

**The framing is ours.** The usual libraries gather a whole message, which a stranger could make us hold. We need only a stream of bytes, so we keep
one header. No library was tried. We depart from RFC 6455 twice: a ping ends the connection, since frames without payload would pass every
limit further up, and a close is not echoed. So a proxy must pass bytes, and not ping.

## Traps
- Bytes that Rust lends to JavaScript are a view of the module's whole memory, and IndexedDB stores a view's whole buffer. `Store.put` copies them.
- The test first expected the second tab to know the bid's fate at once. Only sheets are synced eagerly, so the fate came from the operators a moment later.
- `wasm-bindgen-macro-support` took minutes to optimise, and is now on the list of journal 202.
- The standard library for this target could not be had for the pinned Rust 1.95.0. The module was built with 1.96.0, and the nodes with 1.95.0.
  It also takes wasm-bindgen 0.2.132, and `CC_wasm32_unknown_unknown=clang-14` and `AR_wasm32_unknown_unknown=llvm-ar`.

## What remains
In nodes:

1. **`wss:`.** Web Locks need a secure page, and such a page may not dial `ws:` except on loopback. The host dials `SCHEME://ADDRESS/` with the
   address that native clients use, where `wss:` would meet the raw-key TLS. Either the page maps each address to a proxy's URL, or operators announce URLs, or the
   port takes a certificate too. The last two change nodes. Only `ws:` on loopback has been tried.
2. An independent check of `real::websocket`, a fuzz target, planted bugs, and its dearest form in `lab::cheaters::overload`.

In the page:

3. The board on top of the module. `Bidder` has only `start`, `bid` and `sheets`, and what the board needs is in crate `agent`. Results, postings and accounts have not run in a browser.
4. A device key that expires, under a passkey. Today the caller hands in the party's key, and **the journals are not encrypted**: bids and pad keys lie in IndexedDB.
5. Run the module in a worker, since heavy tasks block the page. Tell the user of a second tab why it waits.
6. Store files in blocks: each sync writes a whole journal. Cancel the timers of dropped sleeps. Test storage that is cleared under a running tab, and a browser that is killed.
7. `usize` has 32 bits there. Run the golden vectors and the hostile decoders on that target. A panic ends the whole module, so `Host`'s containment does nothing.
8. A small, reproducible release bundle, the motion that records its hash, and the monitor's comparison.
9. The target in CI and in `deny.toml`. Firefox, Safari and a real phone. The user's documents.
