# An outage of a new shard lost timely postings, and moved no close (finding 1632)

**How it showed.** In an independent check of clients' requests against the promises. In the last round before a second shard, three operators' workers of that shard were down through the close.
A posting with terms waited for 6 s, and was refused as late.

**Cause.** Terms are a sheet of the next round, so they went to the new shard. Only a round's own shards watched its rush.

**Mend.** In that round, each new shard tells one of its operator's old shards whether it is able, and the old one counts as able only if both are (rule J6, `worker::shard::intake::new_shards`).
The rules for outages do the rest. No message between operators and no rule of the ledger has changed. The mend only adds a reason to be unable, so no model was changed for it.

| option | verdict |
| --- | --- |
| The new shard asks for a move itself | The old shards would have sealed before its outage ended |
| A new shard takes no sheets in its first round | The last release's clients work out the intake shard themselves |
| Sign the posting before its terms are saved | An auction could run without its reserve |

**Cost.** For one round, an operator whose new shard is down counts as down in one old shard too. So that close waits while three operators each lack either of the two. A new shard sends its sibling ten small messages a second in that round.
It holds from protocol 13 on, since a sibling on the last release tells nothing. An appeal that goes unanswered in the new shard still moves no close of the round before.

**Since then.** That cost could stop a close for good, so [1863](1863-a-close-waited-for-siblings.md) has replaced the rule.

**Tests.** `new_shards` in `worker/tests/rounds`.
