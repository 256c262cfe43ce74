# An early close may refuse the last sheets (finding 1473, open)

**How it showed.** A review of the documents and the journal listed it. If administrators close a timed window early, sheets of its last 250 ms may be refused.

**Cause.** Far from the close, the sheets of many parties wait for the door's next beat, and the administrators' word does not. A lone party has no beat, which is why two earlier attempts showed nothing.

**Mend.** The door could be emptied first. But a worker that has stood still would then always sight the sheets that came after the close, so that needs an argument.

**Test.** `nor_at_an_early_close`, in `worker`, is expected to fail.

**An unfinished mend** (941dfb13) takes the waiting sheets before a close by hand. The test passed with it. Most of the suite was not run on it, so it is not in the product.
