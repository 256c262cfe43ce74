# A registrar could fill a worker that other rules had been promised (finding 1640)

**How it showed.** A developer found it while looking for the mistake of [finding 1466](1466-a-registrars-budget-takes-time.md) elsewhere, and showed it in a unit test.

**Cause.** A control node checks that the shards of all deployments fit a worker together when it approves a motion. It counted no registrar's budget, and the ledger holds a registrar only to its own deployment's capacity.

**Mend.** A deployment's demand includes what is left of the budget, and an appointment is checked as an admission is.

**Cost.** An unspent budget can have another rule's admission refused. `admin registrar` lowers it.

**Test.** `the_parties_that_a_registrar_may_admit_need_room_as_any_others_do` in `control`.
