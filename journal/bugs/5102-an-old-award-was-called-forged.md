# `verify --record` took no award from before the migration

**Found by** an independent test of the operators' tools.

**How it showed.** With a record that was fetched after the migration from format 12, a true award got "the record is older than the award, or the proof is forged". With the record from before it, the command said to use the old release, which cannot read a new proof.

**Cause.** The command knew only of refoundings, which change the cluster's id. The migration keeps the id and begins the log anew. And nothing read a record of format 12.

**Mend.** `migrate::twelve::RecordLog` replays such a record's log by the frozen rules, from the genesis that the proof names, and finds the voucher. For a round before a record's log, the command says that, and asks for a record from before the migration.

**Test.** `an_old_record_has_the_vouchers_that_its_log_took_and_no_others` in `migrate`, and `open_rounds_loads_and_awards_go_on_although_one_operator_lags_and_one_joins_late` in `bulkhead`.
The first puts a log that 4760f03e stored into a record's files. No archive has a record that an old release's `audit` wrote itself, and the old release was not built for this.
