# Connections to an agent's socket can make it exit (finding 279, open)

**How it shows.** An independent tester left 1,100 streams of results open at an agent with 1,024 descriptors. At the next result it could not write its archive, and exited with 1. After a restart it had that result.

**Cause.** The page's port has a limit on connections, and the socket has none. Only the owner's programs can connect there.

**What is left to try.** No mend has been built. A limit would do, but makes [finding 277](577-clicks-behind-a-busy-socket.md) come sooner, so that must be mended first.

**Test.** `verify/scenarios/279-streams-take-an-agents-descriptors.sh` is expected to fail.
