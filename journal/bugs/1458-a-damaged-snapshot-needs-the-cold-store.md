# A node with a damaged snapshot needs its cold store (finding 1458, open)

**How it showed.** A review of the documents and the journal listed it. A control node with a damaged snapshot cannot start while its cold store is away.

**Cause.** It replays the log, whose old blocks it looks for only in the store.

**Mend.** None has been tried yet.

**Test.** `a_node_with_a_damaged_snapshot_starts_while_its_cold_store_is_away`, in `control`, is expected to fail.
The node is not ready after two minutes, and starts once the store is back.
