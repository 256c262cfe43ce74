# After an upgrade of the compiler, a finished rule's results were gone (finding 243)

**How it showed.** An independent tester retired a rule, finished it, and moved to a release whose compiler makes another program of the same source. The winner could not fetch its award, no worker was ready again, and `drain` never ended.

**Cause.** A worker that could not load a program did not open the shard at all, though only computing needs the program.

**Mend.** The separate list of refused shards is gone. Such a shard is served like one on other circuits: it takes bids, adopts and serves records, and each open window stalls with the reason.
Under a rule with persistent state, such a worker cannot read whom a public outcome names, so it sends a party every auction of the shard.

**Test.** `a_worker_whose_compiler_makes_another_program_still_keeps_and_serves_the_records` in `lab`, which failed before.

The tester's case was run with a binary whose program hash has another domain string. The worker is ready, the old client reads the award, and the drain ends.

**Cost.** Those longer answers. Bidders still need the old release to read such results, since they run the recipient's program. Only the old release can finish a rule that is not finished.
