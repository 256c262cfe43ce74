# 1880: Tests that deploy a rule failed on a busy machine

**Found by** a developer's repeats of a test, of which three in ten failed.

**How it showed.** `admin deploy` refused a cluster on loopback, since "the operators measure round trips of 19.8 ms".

**Cause.** Those round trips were waits for the processor.

**What failed.** We let any network pass on loopback. But a rehearsal with delayed links is on loopback too, and the lab's test `network` needs the refusal there. That was undone.

**Mend.** Tests that are not about the network deploy with `--any-network`.
