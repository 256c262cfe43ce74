# A welcome that filled the line

**How it showed.** Since the [refounding](890-refounding.md), the log has each rule's compiled code, and so had every `Welcome`. Two simulated auditors on shared slow lines then got no record:
one in 240 s at 512 KiB/s, and one in 900 s at 64 KiB/s. Both tests had passed before.

**Cause.** A client whose operator is slow to answer opens a second link, to learn whether the first is dead. It repeats its hello there until it is welcomed, and each hello is answered.
That rule's welcome had 56,314 bytes, which is nearly a second of the slower line. So a full line brought probes, and the probes filled it further.

| option | at 512 KiB/s | at 64 KiB/s |
| --- | --- | --- |
| a gateway answers two hellos on a link at most | passed | failed |
| a hello says whether the client still wants the code | passed | passed |

We kept the second alone. Once a client has its agreed welcome, it reads only the cluster, the deployment and the party of later ones.
We did not try leaving the code out of every welcome: a client would then compile the source, which a carried rule may not survive.

**What is left.** A client that is starting still gets the code from all seven operators, and again for each hello that it repeats. We have not tested a start on so slow a line.

**Tests.** `an_auditor_on_a_shared_slow_line_gets_a_long_record` and `an_auditor_on_a_line_that_crawls_gets_a_record`, in `lab/tests/records`, both unchanged.
