# One operator could stop the first ceremony (finding 229)

**How it showed.** Six operators started, and the seventh kept silent. The six waited for ever. A cheater could also send two holders of a seed different contributions, and was then not surely named.

**Cause.** The genesis had the first seeds, and took seven signatures. There was no log yet that could choose between two outcomes.

| option | outcome |
| --- | --- |
| Fall back on every set of five, as a renewal does | Several sets finish, and a node may lock on only one. To let a lock move is a second consensus protocol. |
| A genesis of the keys alone, or with a nonce in the cluster file | Five empty disks would start a second log under the same genesis, and old signatures would count in it. A bidder's old pad keys would pass for the new ones. |
| Any fallback by a timer | A node on an empty disk cannot tell a new cluster from one whose other operators are away. Five failed mounts would found an empty exchange. |
| The administrators name whom to leave out | They cannot tell who is cheating, so it takes up to 21 tries. |
| The administrators agree on a word | A cheater could propose an earlier cluster's. |
| **Each node draws a code, and five administrators give the list** | Chosen. The genesis follows from the list, so a cheater has no say. It is new, since each signer's own code is in it. |

That genesis has no seeds. Its first epoch is awaited, and an ordinary renewal fills it. A refounding needed the same ([journal 1015](../1015-disaster.md)). The ceremony among all seven stays, since it needs no command.

**Test.** `six_operators_found_the_cluster_if_the_seventh_keeps_silent` expected the six to go on unasked. It now requires that they do not, and that after their administrators' word they are ready, enact a motion, and take in the seventh.
