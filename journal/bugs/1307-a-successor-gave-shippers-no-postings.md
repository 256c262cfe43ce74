# A successor gave shippers no postings (finding 1307)

**How it showed.** An independent test of upgrades found it. After the refounding from format 11, `admin succeed` left every shipper with a quota of 0 postings.

**Cause.** The command knew a default quota only by its being equal to today's default. It also kept the 0 postings of any party with a chosen quota that could not post under the old rule.

**Mend.** It recognises the defaults of format 11, and gives a party that could not post the new rule's default of postings. A default that format 11 had cut to fit a short window, or had worked out from a changed capacity, still passes for a choice in its bids and sheets.

**What else we looked at.** Our first mend changed only the postings. The test then failed, since the old defaults of bids did not fit the new rule's smaller capacity.

**Test.** `a_shipper_of_the_old_release_can_post_under_a_successor` (cli), on the folders in `verify/formats/11`.
