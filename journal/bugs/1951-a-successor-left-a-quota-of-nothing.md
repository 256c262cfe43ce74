# A successor left a party no sheets and no bids (finding 1951)

**How it showed.** An independent test of the operator's tools found it. A shipper that sent nothing under the old rule was admitted with `--slots 4`. Under a successor in which shippers post, `admin succeed` gave it 0 bids and 0 sheets, and its postings were refused.

**Cause.** One option makes the whole quota a chosen one, which stays. The mend of [1307](1307-a-successor-gave-shippers-no-postings.md) replaced only the 0 postings in it.

**Mend.** No option sets bids or sheets to 0, so such a 0 was not chosen. It becomes the new rule's default, or the basic quota's number for a party that borrows.

**Test.** `a_role_that_sent_nothing_can_post_under_the_successor` (cli).
