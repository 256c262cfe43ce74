# The heartbeats of an ended incarnation hid an outage (finding 251)

**How it showed.** An independent tester of the core cut a worker off from its control node, so that its shard moved to a sibling. That sibling and two other operators' workers were then down in the rush. No close moved, and a bid that was given 10 s early was refused.

**Cause.** The old worker went on sending heartbeats, which named no incarnation. Its counterparts took it for the fifth able operator, though its grants no longer counted.

**Mend.** A heartbeat names its incarnation, and is ignored if the log has a later one.

**Test.** `the_heartbeats_of_an_ended_incarnation_hide_no_outage`, in the lab's `outages`, fails without the mend. The tester's script now moves the close, and the bid wins.

**Cost.** The format of heartbeats changed.
