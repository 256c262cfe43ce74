# A control node whose links had stalled said that it was ready (finding 299)

**How it showed.** An independent tester of [the mend of 289](589-a-control-node-that-nobody-hears.md) had the relays stop forwarding, and keep their connections. The node said ready for all of 100 s, though no peer heard it.

**Cause.** That mend went by the measured round trips, which are forgotten only when a link ends.

**Mend.** A peer no longer counts once a heartbeat has waited 15 s for its answer. The node is not ready 5 s after too few count.

**Test.** `verify/scenarios/289-a-control-node-that-calls-nobody.sh` now stalls the relays first, and that part fails without the mend.

**Cost.** None that we know of.
