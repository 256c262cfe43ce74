# A worker's new folder took the control node's seat (finding 274)

**How it showed.** An independent tester of the mend of 260 replaced a worker's disk, and swapped its mount with the control node's at the next start. The control node ran on it, which retired its own good folder.
With the mounts put right, neither node started.

**Cause.** A folder named its kind of node only from its first use, and a control node did not look at the worker's seat that it was made for.

**Mend.** A control node exits with 1 on a folder that names a worker's seat, and changes nothing.

**Test.** `nor_does_it_take_the_control_nodes`, in `folder`, fails without the mend.

**Cost.** None.
