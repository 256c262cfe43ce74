# Some routes had no limit on values

**Found by** an independent test of bad input.

**How it showed.** One request of 15 MiB made the agent take a gigabyte.

**Cause.** Each route had to call `check_size` itself, and those for preferences, tokens, webhooks, accounts and successors did not.

**Mend.** A layer checks every body before any route sees it. Lists of loads to cancel or resume have the limit on rows too.

**Test.** `slips::requests::every_route_refuses_too_many_values` (cli), over all that `/openapi.json` lists.
