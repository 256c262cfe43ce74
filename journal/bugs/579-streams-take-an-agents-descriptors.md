# Connections to an agent's socket could make it exit (finding 279)

**How it showed.** An independent tester left 1,100 streams of results open at an agent with 1,024 descriptors. At the next result it could not write its archive, and exited with 1. After a restart it had that result.

**Cause.** The page's port had a limit on connections, and the socket had none. Only the owner's programs can connect there.

**Mend.** The socket keeps as many connections as a quarter of the process's descriptors, and closes the oldest to make room (`agent::connections`). To turn the newest away would let leaked streams keep every bid out.

**Test.** `verify/scenarios/279-streams-take-an-agents-descriptors.sh` fails without the mend. It now also asks for a withdrawal and the result while the streams are open. In one run of the tester's script the agent ran on.

**Cost.** Beyond the limit, a stream ends, or a request gets no answer and must be sent again. Before, such connections were served up to four times as many, and then queued. The agent raises its limit on descriptors as far as it may.
