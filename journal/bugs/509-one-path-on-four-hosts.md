# Workers on other hosts counted as sharers of this host's disk (finding 209)

**How it showed.** An independent tester of the mends for room gave four workers on four hosts the same path. A disk of 20 MiB then had "5 MiB for this worker", and got no folder for a `disk_mib` of 16.

**Cause.** The mend of [finding 161](461-a-disk-smaller-than-stated.md) divided a disk among all the workers whose `folder` names something on it, whatever their hosts.

**Mend.** It counts distinct folders. Two workers of one host cannot have the same.

**Cost.** None.

**Test.** `verify/scenarios/209-one-path-on-four-hosts.sh`.
