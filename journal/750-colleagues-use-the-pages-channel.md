# Colleagues use the page's channel, and files carry their checksums

Colleagues' tokens ([238](238-awards-colleagues-and-digits.md)) were built when the page was served through the plain port. Since then the page has become a file with an encrypted channel, and clicks have an order. The two had to be joined.

| option | against it |
| --- | --- |
| Colleagues copy `page.html` | A phone cannot open it |
| Plain requests over TLS, with serials in headers | A second transport in the page, and a second way to admit a click. Serials start again with the agent, so a repeat from before a restart would pass |
| The channel, under a key derived from the token | The same repeat would pass |
| **The channel inside TLS, under a key that the token fetches and that is new at each start** | Everything is encrypted twice |

The TLS port serves the same single file, since there the certificate shows who answers. Each token has its own channel. With one for all, a read-only colleague could send a huge serial and make every later click stale.
Read-only is checked on the request inside the message, as the outer one is always a POST.

**Order.** A program's connection gets its position when it is accepted, before the handshake. A click waits for the kernel's queues of both the socket and the TLS port. The latter holds only 128, since strangers can keep it full.
Nothing orders a program on the socket against one on the TLS port after a pause of the agent, and the guide says so.

**Connections.** 512 silent connections used to close colleagues' streams ([244](244-an-attack-on-proofs-audits-and-standing-bids.md)). Closing strangers first within one bound has a flaw: once leaked streams fill it, each newcomer is the only stranger, and closes itself.
So strangers have a bound of their own, and a connection moves to that of the owner's programs when it shows a token.

**Files.** The archive keeps a checksum beside each file, which is right for what can be fetched again. For tokens and standing bids, a crash between the two writes would lose what had been confirmed. Their checksum is inside the file, and covers the name
of the party's folder. If one is damaged the agent stops and names it. To carry on would silently stop a carrier's bidding, or bid at a changed price. Awards are made again from the results.

**Standing bids** took stock every ten seconds. With reservations that would have taken over from any other process of the party each time. They now do so only when they have something to place, and list the party's bids from the operators after that.
