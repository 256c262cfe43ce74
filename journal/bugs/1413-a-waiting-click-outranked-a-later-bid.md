# A click that waited outranked a later bid

**Found by** an independent check of the phone's page.

**How it showed.** A phone's bid waited for the network. Another device saved a withdrawal in that slot, and the phone's bid then replaced it.

**Cause.** The phone got its range of versions only once it was back, and so above the other's.

**Mend.** A page's request is refused with 409 if a sheet of another folder for one of its slots comes to light while it waits. The page then shows that bid, and the user decides.

A program's request is not refused. Nothing shows which of the two came first, and a program on a new disk must be able to amend its old bid. Its request has had no answer yet, so either order is true to what it was told.

**Test.** `a_click_that_waits_for_the_network_does_not_outrank_what_another_device_saves_meanwhile` (agent).
