# 112: An administrator behind the log was told that its change was in force

**How it showed.** One operator's control node missed a new schedule, and could not reach its peers. Its administrator ran `admin schedule` to stop the clock, and was told
"has this schedule already", with exit code 0. The clock ran. `limit`, `circuits`, and a repeated `admit` or `deploy` went by the same stale log.

**Cause.** The mend of [44](344-admin-confirms-what-it-has-not-done.md) reports what the log shows. A separate administrator reads only its own operator's log, which is
true but may be old, and a node that is cut off cannot tell.

**Mend.** Such an administrator first has its node ask the peers for their heights, under a fresh nonce, and reads only once the node is level with a quorum
([M4](../../docs/protocol/governance.md#motions)). No timer is involved. A node that has only just lost its links would pass any test by the age of its last heartbeat.

**Tests.** The scenario `admin_behind_the_log`, and `a_node_that_is_cut_off_does_not_tell_its_administrator_that_it_has_caught_up` in `control`.

**Cost.** Two messages between control nodes, and one request. Each command but `close` takes one more round trip between operators. With fewer than five up, a separate
administrator can no longer leave an approval for later, nor look at the quotas.

**An independent attack** found that an administrator could be told of a change before five operators had it, so that the next one still read a stale log ([143](443-told-before-five-had-seen-it.md)).
