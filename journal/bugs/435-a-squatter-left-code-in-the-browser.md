# Whoever took an agent's port could leave code in the browser (finding 135)

**How it showed.** An agent ended, another user listened on its port, and the open page was loaded again, as a browser does when it restores its tabs. The stranger's page registered a service worker, and the stranger left.
The next agent started with the same `--port`. Its new address opened the stranger's code, with the token in reach, and so every bid and result.

**Cause.** A browser trusts an origin, and `http://127.0.0.1:7700` was the origin of whoever had held that port at any time. A new token and [the countersign](360-programs-have-the-socket-alone.md) help only code that came from the agent.

**Mend.** Each start listens at a random one of sixteen million loopback addresses, and so has an origin that nobody can have prepared. A random name under `localhost` lost: a browser tries `::1` first, which another user can hold, and some ask the DNS.

**Test.** `nor can it leave anything in the browser that gets the next agent's token`, in `crates/agent/browser/page.test.js`, fails without the mend.

**Cost.** A tunnel to the page must name that address, which changes. Where the system or the tunnel's near end has only 127.0.0.1, the origin is the old one, and the user must take a private window.

**A lead that is ruled out.** An open page does show its token to whoever takes the port. That is the token of an agent that has ended, which no later one accepts: `crates/cli/tests/cluster/agent.rs` tests that.

It was found by a developer, while following the leads of an earlier independent attack.

**Since then.** The random address is gone again. After [the mend of 136](436-a-reloaded-page.md) no page comes from the port, and the same test passes at 127.0.0.1.
