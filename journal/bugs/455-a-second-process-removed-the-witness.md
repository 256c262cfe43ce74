# A second process removed a running node's witness (finding 155)

**How it showed.** A worker was started a second time on the same machine, on a copy of its folder. It stopped, since the address was taken. But it had first removed the running worker's witness,
whose next kill would so have counted as a reboot. Nothing could be lost by that. On the very same folder, the folder's lock stopped the second process in time.

**Cause.** A process that cannot take up its witness removes it, since it is about to sync what the witness will not see. That came before it listened.

**Mend.** Both kinds of node listen first. A second process that listens elsewhere under the same name does run, and still removes the witness, which is the safe side.

**Test.** `verify/scenarios/155-a-second-process.sh`.

**Cost.** None.

It was found by a developer, while working through the leads about disks.
