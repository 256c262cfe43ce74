# A pause after a resumption left vouchers behind

**Found by** an independent test of the operators' tools.

**How it showed.** After four lost disks one survivor alone had some old vouchers. Its worker was paused for 11 s, and the others moved those rounds to their cold stores without them. When it later replaced its disk, no award of those rounds could be proved.

**Cause.** The search for a voucher ends once a quorum lacks it, which holds only while at most two operators have lost anything. The window then went cold, and nobody looks for a cold window's voucher.

**Mend.** A window from before a disaster goes cold without its voucher only once every peer has denied having it.

**Cost.** If such a voucher is truly lost and an operator is away, no later window leaves the disk until it is back or replaced. The log says so.

**Left.** Workers call themselves ready while they lack such a voucher, so `status` does not hold back a survivor that replaces its disk in that time. A window that has already gone cold without one stays so.

**Test.** `verify/findings/operator/voucher_left_behind.py` fails on f4d25702. Now the round stayed on the disks during the pause, and then all six stores had its voucher.
