# An outage of the log gave a cheater room (finding 87)

## How it showed
The control nodes were down at a close. One cheater showed an honest worker a book of 200 quotas of one party, and after a minute the worker fetched and kept 102 of them.
The threat model allows about 33.

## The cause
The limit on a book grows while a closed shard is not fixed, in case a long honest book is what it waits for. It grew too when the worker had five certified seals, and only the log was missing.

## The mend
It is no stall while the worker has all the seals that the shard lacks. It acks no further book then, so it has no use for a longer one. If a restart voids one of those seals, the stall counts again.

## The test
`and_gets_no_more_from_an_outage_of_the_log`, in the intake's `log_outage`. It fails without the mend.

## What it cost
Nothing.
