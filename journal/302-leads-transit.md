# Leads about links and records in transit

- **A worker never tells its control node of a record that it has stored.** Real: it is [78](bugs/378-a-head-that-only-the-worker-has.md), whose tests stage just that, and pass.
- **`send_carry` charges for a reader that has given up.** Real: it is [141](bugs/441-a-long-carry-never-came.md).
- **An auditor never gets a record of over 1.1 GiB.** Real: it is [131](bugs/431-a-long-record-was-read-for-each-piece.md).
- **Nor does a worker.** Before that mend, an empty disk had a record of 500 MiB after 17 s. A longer one was not run. A worker's repeated requests kept the record in its source's memory, unless somebody asked about another.
  Since the mend its pieces come as an auditor's do.
- **Moving a shard spreads a record that a cheater has cut otherwise.** By a reading: a worker takes a peer's pieces only if they fit ([72](bugs/372-a-record-cut-otherwise.md)), and a sibling offers only what it has stored.
- **The vault believes a sync that failed.** Real, and mended with finding 34: `a_vault_whose_sync_failed_is_made_durable_before_the_older_one_goes`.
- **A limit on the rate of UDP stops results.** With 100 packets a second for the whole cluster, three small rounds took 6 s, 1 s and under 1 s, since the links went back to TCP
  ([89](bugs/389-a-path-that-passes-only-handshakes.md)). A limit that lets a busy link creep on, with no stall of 5 s, leaves it on QUIC at that rate.
