# Links to an earlier machine kept its successor from catching up (finding 211)

**How it showed.** The simulator found it, in the unused seed 9330028 under the default policy. A control node was replaced, and its old machine was switched on again and forgotten. After a kill of all nodes
the successor voted and published, but never counted as caught up, and so never fed its workers. The other six went on.

**Cause.** It lacked its peers' standings. A peer sends those on a link that it has dialled, and the peers had dialled while only the old machine answered at that address. Nothing on that link tells a process that it has been replaced,
so the link never ended. That is our reading of the seed's log, and a staged run shows the same.

**Mend.** When the log records a peer's new process, a control node dials that link anew, as workers always have.

**Test.** `peers_whose_links_lead_to_an_earlier_machine_call_the_new_process` in `control`.

**Cost.** Six more handshakes for each restart of a control node. What was on its way is sent again with the next heartbeat.
