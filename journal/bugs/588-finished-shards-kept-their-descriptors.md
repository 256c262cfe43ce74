# Finished shards kept their descriptors (finding 288)

**How it showed.** It was a lead, which a developer tried on real processes. Each shard of a rule that was retired and finished kept twelve sockets and one journal open at a worker, for good.
With a limit of 256 open files and rules of four shards, results grew slower from the fourth rule on, and two of four bids for the eleventh were not saved. At the limit in `docs/systemd` it would take tens of thousands of shards.

**Cause.** A finished shard kept a link to each counterpart and one from it, and asked for a sign of life on them. Once links have three quarters of the descriptors, each new one displaces another, which dials again.

**Mend.** A link of the kind `Archive` is dialled only when it has a frame to send, and ends after 10 to 20 s without one. A finished shard asks for no signs of life, and closes its journal of grants.

**Cost.** The first question about a finished shard's records waits for a handshake each way. A worker says that it serves a finished shard whose records it has, even if it cannot reach its counterparts.
A finished shard still keeps memory, about 0.4 MB in that run, and announces an incarnation at each restart. A worker on a new disk asks about all its shards at once, so it and its peers need their links for that time.

**Tests.** `verify/scenarios/288-finished-shards-keep-descriptors.sh` fails without the mend, with 53 sockets and 4 journals. `a_finished_rule_keeps_no_links_and_is_still_served`, in `worker`, also has the records reach a new disk once the links have ended.
In the first case, run again, all bids for twelve rules were saved, and the worker was back at five sockets.
