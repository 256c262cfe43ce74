# 99: A worker took an impossible snapshot of the ledger

**How it showed.** Eight of 221 seeds of the fuzz test that garbles frames within an operator ended in an overflow: 106, 141, 156, 174, 189, 279, 312 and 338.

**Cause.** `Ledger::restore` checked only the genesis. It took a snapshot with no epochs, or of the greatest height. Only the operator's own control node can send one.

**Mend.** It refuses a snapshot whose height, epochs, rounds, serials or sizes no log leads to, and the worker stops with an error. That does not make a snapshot trustworthy:
a worker still has to trust its own control node.

**Test.** `a_snapshot_that_no_log_leads_to_is_refused` in `protocol`.

**Cost.** One pass over the admitted parties when a feed starts.
