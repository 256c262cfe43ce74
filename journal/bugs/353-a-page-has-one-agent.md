# A page has one agent

**How it showed.** An agent was stopped, and another was started on the same port. Its address was pasted into the open page. The page went on showing
`carrier-0` and a load of 100 miles, and its bid was saved for `carrier-7` on a load of 2,000.

**Cause.** The two addresses differ only in their fragment, so the browser loaded nothing anew. The page read its token again for each request, and kept
all else.

**Mend.** A page reads its token once, so it cannot speak to another agent than the one whose data it shows. When the fragment brings a new token, it stores
that and reloads. The same token again does not reload it, since a stranger may have the port by then.

**Test.** "the next agent's address, pasted into an open page, shows that agent's rule and auctions", in `crates/agent/browser/page.test.js`.

**Cost.** None.
