# 1880: A busy machine passed for a distant network

**Found by** a developer's repeats of a test, of which three in ten failed.

**How it showed.** `admin deploy` refused a cluster on loopback, since "the operators measure round trips of 19.8 ms".

**Cause.** Those round trips were waits for the processor. The check let such a cluster declare a slower network than it measured, but not a faster one.

**Mend.** On loopback, any declared network passes.

**Test.** `a_busy_machine_is_not_taken_for_a_distant_network` (cli).
