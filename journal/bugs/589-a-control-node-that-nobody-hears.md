# A control node that nobody heard said that it was ready (finding 289)

**How it showed.** An independent tester of the operator's tools cut one control node's calls to its peers, and left their calls to it. `status` and `/ready` said ready for good, though beside two operators that were down the log stood still.

**Cause.** A node sends on the links that it dials, and hears on the others. The mend of [95](395-ready-of-a-node-that-takes-no-part.md) counted only the peers that it heard.

**Mend.** A control node is also not ready once its own links have reached no quorum for 5 s. Nothing but that report changes. Its workers still take bids, and stay ready.

**Test.** `verify/scenarios/289-a-control-node-that-calls-nobody.sh` fails without the mend.

**Cost.** None that we know of.
