# An early close may refuse the last sheets (finding 1473, open)

**How it showed.** A review of the documents and the journal listed it. If administrators close a timed window early, sheets of its last 250 ms may be refused.

**Mend.** None has been tried yet.

**Test.** None shows it. Two simulated attempts, with one seed, did not show it: sheets sent 100 ms and 20 ms before all seven were told to close were saved. That does not rule it out.
