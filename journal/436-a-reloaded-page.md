# A page that is reloaded can be a stranger's (finding 136, open for a page that comes through the port)

**How it showed.** An agent ended, another user of the machine listened at its address, and the owner reloaded the page. The browser showed the stranger's page, which can look the same and ask for a bid.
It gets what is typed into it, and [nothing of a later agent](435-a-squatter-left-code-in-the-browser.md).

**Cause.** Plain HTTP does not say who serves a page, and a port belongs to nobody.

**Mend.** `bulkhead agent` writes the page into the bidder's folder as one file, and prints that file's address. The fragment has the agent's address, a token, and the countersign.
So no code comes through the port, and even a page that is first opened after the agent has gone knows a stranger. A file's origin is `null`, which any site can take too, so the agent accepts that origin only with this page's own token.

We tried three ways to keep the `http` address, each as a small page in Chromium 156.

| what lost | why |
| --- | --- |
| Have the browser cache the page for good | The first reload was the stranger's |
| A service worker that serves the page | The browser fetches its update from the port. The second reload was the stranger's |
| Move to a `blob:` address, also one that a shared worker holds | Every reload is an error. The user would open the `http` address again, which is the stranger's |

**Cost.** The address is longer, and the folder has a file `page.html`, which holds no secret. A tunnel's near end needs a copy of it. Only Chromium was tried.

**What is open.** The agent still serves the page too, for a browser that cannot read the folder, as some sandboxed ones cannot. The demo prints that address, since its folder is a temporary one. Such a page is still the stranger's if it is reloaded.

By a reading, either page also loses one bid if the agent ends, and its port is taken, in the milliseconds between the page's check of the countersign and its sending.
What is left to try is to encrypt requests under a key from the fragment.

**Tests.** In `crates/agent/browser/page.test.js`, `the page that an agent prints stays its own if a stranger takes the port, and sends that one no bid` fails without the mend.
`expected to fail: a page that is loaded again is never a stranger's` shows what is open.
