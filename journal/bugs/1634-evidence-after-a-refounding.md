# After a refounding, evidence was denied

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `status` named a liar from before the refounding, and `evidence --fetch` said that there was no evidence against anyone. And a liar that began after a refounding was never named.

| cause | mend |
| --- | --- |
| The successor carries the blame, but the evidence is in the old log, which no node serves | `refound report` writes it to a file that `bulkhead evidence` checks. `finish` puts a copy beside the cluster's file. `--fetch` takes it from there into its own file, or says that it is missing |
| `--fetch` checked a successor's evidence under the founders' keys, although its log begins under the rotated ones | It starts from those |
| The lab's liar did not lie. It could not read a greeting that ends with a successor's mark, and so left those links alone | It reads past the mark. The product was not at fault |

**Cost.** If somebody is blamed, `report` reads the whole log once. If the old blocks are out of reach, it warns and goes on.

**Test.** `verify/scenarios/1634-evidence-through-a-refounding.sh`.
