# A page that is reloaded can be a stranger's (finding 136)

**How it showed.** An agent ended, another user of the machine listened at its address, and the owner reloaded the page. The browser showed the stranger's page, which can look the same and ask for a bid.
A developer found it while following the leads of an independent attack.

The first mend put the page into the bidder's folder, but left two holes. The agent still served the page too, and the demo printed that address. And by a reading, either page gave a bid away
if the port changed hands between its check of the agent and its sending.

**Cause.** Plain HTTP does not say who is at either end, and a port belongs to nobody.

**Mend.** The page is only ever a file in the bidder's folder. The fragment of its address has the port, a token and a key. The port takes nothing but messages under that key, in AES-256-GCM (`agent::channel`), so it does not matter who holds it:
- A request is padded to a multiple of 4 KiB, so its length does not tell a price's digits.
- An answer is bound to its request's nonce.
- A request that changes something names the serial of the answer before it. The agent takes only rising ones, so whoever has held the near end of a tunnel cannot repeat a bid, or bring it after the page's own amendment.

The countersign, the second token and [the random loopback address](435-a-squatter-left-code-in-the-browser.md) are gone, since no code comes from that origin.

We had tried three ways to keep the `http` address, each as a small page in Chromium 156.

| what lost | why |
| --- | --- |
| Have the browser cache the page for good | The first reload was the stranger's |
| A service worker that serves the page | The browser fetches its update from the port. The second reload was the stranger's |
| Move to a `blob:` address, also one that a shared worker holds | Every reload is an error. The user would open the `http` address again, which is the stranger's |

**Cost.** A browser that cannot read the folder needs a copy of `page.html`, as does a tunnel's near end. A program cannot use the port at all. Of two changes from the page that overlap, the earlier may be refused, and must be sent again.
A stranger on the port still learns a file's size to 4 KiB. Only Chromium was tried.

**Tests.** In `crates/agent/browser/page.test.js`: `a page that is loaded again is never a stranger's`, and `nor if it takes the port just after the page has heard the agent`.
The first was expected to fail until now, and the second's check of what the stranger can read fails without the mend.
`only_its_owner_can_use_an_agent` in `cli` tries the token without the key, altered messages and repeated ones.
