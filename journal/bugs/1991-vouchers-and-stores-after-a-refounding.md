# 1991 to 1993: Vouchers and cold stores after a refounding

**Found by** an independent test of the mends of refounding, on real processes. None gives a wrong or second result.

| finding | how it shows | cause, by reading |
| --- | --- | --- |
| 1991 | The survivors' write of one voucher hangs while four more rounds are agreed. That round's awards are kept and cannot be proved, and the plan declares no loss | `skip_old_vouchers` never makes that voucher again |
| 1992 | After a declared loss, three failing cold stores keep that round's readers waiting and workers unready | Workers that take the window for cold neither call it lost nor deny its voucher |
| 1993 | A kept round of a stopped rule is withheld until the epoch before it is erased, which takes an hour by default | `withholds` counts that epoch, though no voucher can come |

One form of 1992 came with the mend of [1923](1923-a-stores-error-was-told-as-a-loss.md): a worker waited for its own failing store although the plan had declared the loss. It no longer does.

**Mends.** For 1991, a worker makes a voucher again if no operator has it. For 1992, a failing store does not hide a loss that the plan has declared. Both are from 941dfb13.
1993 has gone with stopped rules and withheld results, since [the same cluster now goes on](../2320-the-same-cluster-goes-on.md).

**Tests.** `disaster::survivors` and `disaster::lost_rounds` in the command's cluster tests.
