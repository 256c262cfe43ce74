# A page that is reloaded can be a stranger's (finding 136, open)

**How it shows.** An agent ends, another user of the machine listens at its address, and the owner reloads the page. The browser shows the stranger's page, which can look the same and ask for a bid.
It gets what is typed into it, and [nothing of a later agent](435-a-squatter-left-code-in-the-browser.md). By a reading, a page that is not reloaded also loses one bid if the agent ends, and its port is taken, in the
milliseconds between the page's check of the countersign and its sending.

**Cause.** Plain HTTP does not say who serves a page, and a port belongs to nobody.

**The mend to try.** None has been tried. No code that comes through the port can mend it, since the stranger replaces that code. The page would have to be a file in the bidder's folder, and encrypt its requests under a key that it never sends.

**Test.** `expected to fail: a page that is loaded again is never a stranger's`, in `crates/agent/browser/page.test.js`.
