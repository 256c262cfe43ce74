# `admin` asked for each page of the log again and again (finding 303)

**How it showed.** An independent tester of [the mend of 300](600-a-revocation-filled-the-line.md) revoked three parties at once, each with thousands of sheets, on lines of 20 Mbit/s. The log stopped, and 432 MB went to the administrators for a folder of 1.8 MB. Nothing was lost.

**Cause.** `admin` repeated its question about the log after 250 ms, and each repeat was answered with a whole page. A revoked party's lists make pages long.

**Mend.** It waits 2 to 8 s before it repeats such a question, as a bidder does. A page that takes longer than 2 s is still asked for again.

**Test.** `it_does_not_ask_again_while_an_answer_is_on_its_way`, in the client's `admin_log`, fails without the mend.

**Cost.** A question that a control node drops is repeated after 2 s, where it was 250 ms.
