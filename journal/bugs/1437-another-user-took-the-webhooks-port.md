# Another user could take a webhook's port (finding 1437)

**How it showed.** The documents admitted it. With plain http on loopback, whoever listened while the receiver was down got the events, with their prices.

**Cause.** The agent sent to the port, whoever had it.

**Mend.** After it has connected, and before it sends a byte, the agent asks Linux for the user of the other end. It sends only to its own user, to root, and to the user who had the port when the owner set the webhook. Otherwise it keeps the events, and `failure` names the user. Other systems are as before.

**What else we looked at.** Refusing plain http would break the manual's own receiver. Looking before connecting leaves a moment in which the port can change hands. Our first mend read `/proc/net/tcp`, which took 35 ms for each connection on a machine with 32 cores, so it now asks by `sock_diag`.

**Cost.** A receiver that runs as a third user must have its webhook set once more after the upgrade, while it listens. A kernel or sandbox without `sock_diag` needs https.

**Test.** `another_user_gets_no_event_unless_it_had_the_port_when_the_owner_chose_that` (agent). It needs root, to start another user's process.
