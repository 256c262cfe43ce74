# A confirmation counted while another device listed it as pending

**Found by** an independent check of confirming.

**How it showed.** A device saved a confirmation and was then removed. The account's other device listed it as `pending`, and it counted.

**Cause.** That of [1348](1348-a-saved-bid-shown-as-pending.md): an answer is a bid like any other.

**Mend.** The same.

**Test.** That of 1348.
