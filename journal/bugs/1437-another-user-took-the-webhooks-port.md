# Another user could take a webhook's port (finding 1437)

**How it showed.** The documents admitted it. With plain http on loopback, whoever listened while the receiver was down got the events, with their prices.

**Cause.** The agent sent to the port, whoever had it.

**Mend.** After it has connected, and before it sends a byte, the agent looks up the user of the other end in Linux's table of sockets. It sends only to its own user, to root, and to the user who had the port when the owner set the webhook. Otherwise it keeps the events, and `failure` names the user. Other systems have no such table, and are as before.

**What else we looked at.** Refusing plain http would break the manual's own receiver. Looking before connecting leaves a moment in which the port can change hands.

**Cost.** A receiver that runs as a third user must have its webhook set once more after the upgrade, while it listens.

**Test.** `another_user_gets_no_event_unless_it_had_the_port_when_the_owner_chose_that` (agent). It needs root, to start another user's process.
