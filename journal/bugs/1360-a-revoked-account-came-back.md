# A revoked account came back through the successor's registrar (finding 1360)

**How it showed.** An independent test of governance found it. An account that was revoked in `lane` applied for `lane-2`, got its old key and name, and won.

**Cause.** Only a succession asked whether a key was revoked, and only in the version just before. An acceptance and `admin admit` did not ask.

**Mend.** Under protocol 13 the ledger judges every admission by the whole *line* of versions (`ledger::line`, rule AC8). A succession also revokes a key that joined the successor before the two were linked.
`registrar review` shows an account's revocations, since another role has another key, and is the registrar's to judge.

A log of protocol 12 must replay as it did, so three more things keep the default safe:

- Before the raise, a gateway passes on no acceptance that protocol 13 would refuse or number otherwise. One gateway of the old release, or a cheater's, still can.
- `admin succeed` revokes each key that has got in already, with a motion of its own.
- By itself the ledger raises its protocol only on the word of all seven, so one absent operator would have kept a *new* cluster on the old rules. Five control nodes that have never run another release now approve the raise themselves (rule I6).

**What else we looked at.** Naming the protocol in the genesis would have left no moment under the old rules, but the previous release's bidders refuse such a genesis. A ledger that raised itself on five first releases would have made an old node diverge in silence, where a motion makes it stop.

**Cost.** A new protocol. If five operators found a cluster on this release, two that are on the previous one stop until they upgrade.

**Test.** `a_revoked_key_gets_into_no_version_by_any_door`, `a_succession_revokes_a_key_that_joined_the_successor_beforehand` and `a_log_of_protocol_12_keeps_its_meaning_and_its_clashes_can_be_mended` (protocol), `one_operator_keeps_no_new_cluster_on_an_old_protocol` (control), and `a_successors_registrar_gives_no_number_twice_and_lets_nobody_back_in` (cli).

The models `lines` and `first_raise` search rules AC8 and I6.

`a_revoked_account_stays_out_under_protocol_12_too` (protocol) is expected to fail. No mend exists there, since nodes of the previous release apply the same log.

**Ended** by [format 13](../2340-one-break.md), which runs no earlier protocol and serves no earlier client.
