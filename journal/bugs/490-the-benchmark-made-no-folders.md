# The benchmark on separate machines made no folders (finding 190)

**How it showed.** `benchmarks/namespaces.py loss-1` waited for ever. Each node had exited with "Mount its disk, or make a new folder".

**Cause.** Since finding 35 a node never makes its own folder. `benchmarks/machines.sh`, which starts the nodes, was not changed then, and CI does not run it.

**Mend.** It runs `bulkhead folder` for each node, if the release has that command.

**Test.** `verify/scenarios/190-the-benchmark-starts-its-nodes.sh`, which fails without the mend. `benchmarks/namespaces.py loss-1 --rounds 3` started no node without the mend, and gives results with it.

It was found by the independent check of the promises.
