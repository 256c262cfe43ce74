# A file brought back what had been cancelled

**Found by** an independent test of the page.

**How it showed.** Three loads were uploaded, and one was cancelled. The file was uploaded again with more rows, and the cancelled one was awarded. A withdrawn bid came back likewise.

**Cause.** A withdrawal freed its reference, so the guard had nothing to ask.

**Mend.** A cancelled reference is a doubt of its own, `revive`, in the agent and in `bidder`. The page asks about each withdrawn bid in a file of offers.

**Other ways.** The API could ask about bids too. But to bid again in a slot is how programs amend.

**Cost.** A program that undoes a withdrawal by `POST` needs the flag. `PUT` does not.

**Test.** `loads::references::a_file_does_not_bring_back_what_was_cancelled_in_its_round` (cli), and `crates/agent/browser/postings.test.js`.
