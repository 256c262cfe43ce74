# The remedy for a mistaken successor stranded a role (finding 1953)

**How it showed.** An independent test of the operator's tools found it. A second version lacked the carriers' role, and got a successor of its own, as the runbook says. The carriers were neither admitted to the third nor named. Admitted by hand, they were offered nothing by their agents.

**Cause.** `succeed` read only the members of the version just before. The agent waited only for the direct successor, which did not admit it, and so could not tell it of the next.

**Mend.** After the succession, the command admits those members of earlier versions whose role the next version lacked, and who are in no later one. It uses plain admissions, which the ledger checks against revocations in the whole rule. A party whose number is taken is named and left out.

While a successor does not admit the party, its agent asks at each retry which versions do. It offers the rule's last version. A version before the last might be a sibling, since two can have one successor.

**Cost.** Such parties take a further motion. The offer can take some 20 s to appear. Administrators who approve by id approve that too.

**Test.** `a_role_that_one_version_lacks_goes_on_in_the_next` (cli).
