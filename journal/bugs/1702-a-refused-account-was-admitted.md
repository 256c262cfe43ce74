# During an upgrade, accounts were called refused and were admitted (finding 1702)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. With six operators upgraded, eight revoked accounts applied to a successor. All got in, and for about half of them `accept` said `refused`.

**Cause.** The registrar sent its signed batch to all seven gateways. The new ones refused it, and the old one put it into the log. The client looked once more, too early.

**Mend.** The registrar first sends a copy that is signed for another genesis. Gateways of both releases judge the signature last, so their answer says whether the rest would do, and none can use the copy. It signs the batch only if three find no other fault. If that is refused all the same, it watches the accounts for ten seconds before it says so.

**What else we looked at.** A new kind of request is plainer, but a gateway of the previous release hangs up on it.

**What remains.** While three or more gateways are old, or cheat, such a batch can get in as in 1360. It is then called accepted, unless the log takes more than those ten seconds.

**Cost.** Two more round trips for each batch, and each gateway judges it once more.

**Test.** `a_registrar_is_told_of_no_refusal_of_a_batch_that_gets_in` (client).
