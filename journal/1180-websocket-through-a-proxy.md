# WebSocket through a proxy

## The problem
A page with Web Locks and WebCrypto must be secure, and a secure page dials only `wss:`. A worker's port has raw keys and no certificate.
[Entry 1140](1140-the-client-in-a-browser.md) had tried only `ws:` on loopback, with framing of our own that hung up on a ping.

## Where the certificate lives
| option | what it costs | |
| --- | --- | --- |
| the port takes a certificate too | renewals and a second TLS in every worker | not built |
| operators announce URLs | a new field in the log, and a cheater chooses what phones dial | not built |
| the page's host names a URL for each worker | every host edits a file whenever an operator adds a worker | not built |
| the host names a proxy for each pattern of addresses, and the page appends the address | one line for each worker, in the operator's own proxy | chosen |

Our TLS runs inside, so the proxy is trusted with nothing. In the browser's test, nginx leads one operator's calls to another's worker, and the page counts six of seven.

## The framing
Entry 1140 said that libraries gather a whole message, which a stranger could make us hold. They do, but the page chooses how long its messages are.
At 2 KiB, Tungstenite's limits leave a stranger a read buffer, one message of fragments and one unread message, beside the 4 KiB of the handshake.
So Tungstenite now parses the upgrade and the frames, and answers pings and closes. It adds three crates, and changes no feature of another.
The old framing is in the commit "Take WebSocket on a node's port, with the same TLS inside". Our part is no shorter than it was, but it parses nothing.

Reading the library showed three things that it leaves to us.

- **One `read` loops for as long as empty fragments come.** No limit further up sees them. A caller now has an allowance of 8 KiB, which each byte read uses up, and which
  each byte of payload refills twice. Time adds 512 bytes a second, and a ping costs 256 more than its length. A plain total was the first idea, but a day's silence would have saved up for a flood.
- **Pongs are written by the reader.** With the reader's waker, a full socket would have displaced the writer's, which would then sleep for ever. So that write registers none.
- **A write that would block has been queued all the same.** Our sockets have no flush, so the call stays pending until the message has left, and only then counts its bytes.

Six planted bugs, `websocket-*`, each fail their test. nginx passes frames on and never pings, so pings and closes are tested by a tunnel in `host/tests/websocket.rs`.

## Not done
There is no fuzz target, no flood of WebSockets in the lab, whose simulated links have no framing, and no measure of what a page costs a worker. No proxy but nginx was tried.
