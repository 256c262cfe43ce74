# A file brought back what had been cancelled

**Found by** an independent test of the page.

**How it showed.** Three loads were uploaded, and one was cancelled. The file was uploaded again with more rows, and the cancelled one was awarded. A withdrawn bid came back likewise.

**Cause.** A withdrawal freed its reference, so the guard had nothing to ask.

**Mend.** A cancelled reference is a doubt of its own, `revive`, in the agent and in `bidder`. The page asks about each withdrawn bid in a file of offers.

The API and `bidder upload` ask too, if a row of a CSV file repeats a value that its slot had before it was withdrawn. They compare it with the sealed bid, so that works for another folder's sheets.

**Other ways.** To ask about any bid in a withdrawn slot would stop programs that withdraw and then bid another price.

**Cost.** A program that undoes a withdrawal by `POST` needs the flag, unless it sends bids as JSON. `PUT` does not.

**Test.** `loads::references::a_file_does_not_bring_back_what_was_cancelled_in_its_round` and `a_file_brings_back_a_withdrawn_bid_only_if_that_is_meant` (cli), and `crates/agent/browser/postings.test.js`.
