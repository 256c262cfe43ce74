# A worker was ready while its control node heard nobody (finding 127)

**How it showed.** In the simulator, a control node was cut off from all its peers. It said that it was not ready, but its worker said that it was, though it could hear of no close and publish nothing.

**Cause.** Such a control node stops sending ticks, and the worker then dials again. But each new link is fed, and a worker was ready whenever it had one.

**Mend.** A worker is ready only if it has had a tick in the last 5 s. The timer decides only what is reported.

**Test.** `a_worker_is_not_ready_while_its_control_node_hears_nobody` in `worker`.

**Cost.** None. The worker turns unready about 5 s after its control node does.
