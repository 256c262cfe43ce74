# An early close refused the last sheets (finding 1473)

**How it showed.** A review of the documents and the journal listed it. If administrators close a timed window early, sheets of its last 250 ms may be refused.

**Cause.** Far from the close, the sheets of many parties wait for the door's next beat, and the administrators' word does not. A lone party has no beat, which is why two earlier attempts showed nothing.

**Mend.** At every close the door [sweeps its sockets](../2202-commit-first-and-check-afterwards.md), and takes what the kernel shows to have come before it. So a worker that has stood still takes no later sheet.

**Test.** `nor_at_an_early_close`, in `worker`, was expected to fail.

**An earlier attempt** (941dfb13) took the waiting sheets before a close by hand. The test passed with it. Most of the suite was not run on it, so it is not in the product.
