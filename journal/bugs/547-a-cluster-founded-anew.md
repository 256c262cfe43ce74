# An agent took a new cluster for its old one (finding 247)

**How it showed.** In the simulator, every operator lost its disks and the cluster was founded anew, under the same keys and with the same rule. An agent that had run all along listed its bid as saved, though the new cluster had never seen it. It was a lead from a reading of the code, which a developer showed. An independent tester of the clients found it too, with real processes, as finding 252.

**Cause.** The client looked at the operators' welcome once, at its start. On a later link any welcome would do. Five operators of the new cluster then showed no sheet that the folder lacked, which passed for a check.

**Mend.** A link is given up if its welcome names another genesis, deployment or party than the client started with.

**Test.** `an_agent_does_not_take_a_cluster_that_is_founded_anew_for_its_own` in `agent` fails without the mend.

**Cost.** Such an agent says only that the cluster is unreachable, and its owner must start it again.
