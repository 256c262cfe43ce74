# After a key change, an agent of 8ac24a05 gives a stale list as checked (finding 1905, open)

**Found by** an independent test of later keys and the rolling upgrade. It came with the mend of 1430.

**How it shows.** Under protocol 13 a device is removed. In a round that was open then, a device of the new release withdraws a bid and makes another. An agent of 8ac24a05 in the same account answers 200, shows the withdrawn bid as `saved`, and omits the one that wins. Its list of postings is stale too.

**Cause.** The old `OwnSheets::read` takes a later key's sheet for a forgery, stops reading, and counts that as a finished reading.

**Why it is open.** There was no time for an attempt. The mistake is in a released client, so operators would have to withhold their answer from such a client where a later key has signed.
An account avoids it by upgrading all its devices before it removes one or replaces its code.

**Test.** None yet. It needs the binary of 8ac24a05, so it belongs in `verify/upgrades`.
