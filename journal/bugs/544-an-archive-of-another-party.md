# An agent listed another party's bid as its own (finding 244)

**How it showed.** A folder in which one carrier had won a round was given another carrier's key. The agent listed the first one's bid as its own, and as saved. It was a lead from a reading of the code, which a developer showed.

**Cause.** The journals are named by cluster, deployment and party. The archive, which has results too, was named by the first two alone.

**Mend.** Its name has the party too.

**Test.** `a_folder_that_gets_another_partys_key_does_not_show_the_first_ones_rounds` in `cli` fails without the mend.

**Cost.** An archive under the old name is not read. What it held is fetched again when it is asked for.
