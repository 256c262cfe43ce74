# A node with a damaged snapshot needed its cold store (finding 1458)

**How it showed.** A review of the documents and the journal listed it. A control node with a damaged snapshot could not start while its cold store was away.

**Cause.** It replayed the log, whose old blocks it looked for only in the store.

**Mend.** If it cannot replay the log, it fetches a peer's certified snapshot. It asks by a vote for an outdated one, which the last release answers too. The same serves a log that has a gap.

**Cost.** If the store does answer, such a node reads the old log twice.

**A lead beside it.** A survivor with a damaged snapshot was suspected of reporting a short log in silence. With an empty store, `refound report` fails. But by our reading, with no store in `operator.toml`
it would have given the cold blocks up for good. It now refuses before it opens the log.

**Tests.** `a_node_with_a_damaged_snapshot_starts_while_its_cold_store_is_away`, in `control`, and `cold_stores_count_after_damaged_snapshots_and_in_a_successor_that_has_never_run` (cli).
