# Nothing enforces `memory_mib` (finding 1451, open)

**How it showed.** The [limits](../../docs/limits.md) admit it.

**Cause.** A worker budgets its parts by estimates, and keeps no budget for the admitted parties or their connections. Nothing holds the stated figure against the machine's memory.

It was not reproduced, no mend was tried, and it has no test.
