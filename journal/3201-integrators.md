# A generated client, and many folders in one process

## The client
No client is kept in the repository. The description has each rule's own types, so a user generates one from a running agent, and so does `make api`.
That test then trades through the generated client, calls every request, and validates each answer. It found two gaps:
statuses that a request can give and the description lacked, for which the client returned nothing, and an answer with an undescribed body. Every request now has a default answer, which is a problem.
The generator takes no CSV, and its functions for streams never return.

## Many folders
Forty idle carriers' folders under `freight`, after one round, in the tests' build. Each figure is the process's anonymous memory, from one run.

| | MB for each folder |
| --- | --- |
| a process each, as before | 22 |
| a process each, whose heavy threads return freed memory when idle | 15 |
| one process, with threads of its own for each folder | 12.5 |
| **the same, returning freed memory** | **10** |
| one process, and one set of threads | 6 |

The last is the smallest, and was not taken. When an account's key changes, its agent starts anew, and the end of its threads is what stops every task that has the old key.
On shared threads an open connection could go on writing the folder's journals beside the new agent. Threads of its own also keep one folder's panic from the others.
So 500 folders should take 5 GB, where they took 11. That is scaled from 40, and the gain is smaller than the issue hoped for.
