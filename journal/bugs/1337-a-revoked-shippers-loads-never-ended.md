# A revoked shipper's loads never ended

**Found by** an independent test of the agent.

**How it showed.** Eight rounds after their expiry or cancellation, they were still `waiting`.

**Cause.** Both ends need a listed withdrawal, which a revoked party cannot sign.

**Mend.** A revocation gives loads a last round, as a retirement does: the last for which the party can have signed anything. They may be awarded until then, and are otherwise `expired`.

**Other ways.** To end them at once would be wrong, since a posting that was saved before the revocation still runs.

**Test.** `loads::changes::a_revoked_shippers_loads_end` (cli).
