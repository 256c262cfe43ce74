# One bidder can make another pay for a stored record with each page (finding 157, open)

## How it shows
A bidder fetches 200 MiB of results of a round that is no longer among the workers' latest three. That takes 6 s in the simulator.
While another bidder asks about two other stored rounds ten times a second, it takes 417 s. The results are right, and nothing is lost.

## The cause
It is the sibling of [131](431-a-long-record-was-read-for-each-piece.md). A page and its proof are cut from the decoded record, of which the record reader keeps one.
Any question about another window drops it, and the next page costs its asker the whole record again. A gateway holds back all of a party's requests while it is in debt, its bids too.

## What would mend it
An index of the results on the disk, with their Merkle tree, so that a page can be read by itself. That changes what a worker stores, and has not been tried.

Three smaller changes were thought through and dropped. If a second reading were free, two bidders could have records read for ever at no cost.
If whoever drops a record paid for reading it again, a cheater could put an honest bidder in debt. If a record stayed for as long as it is used, it would keep the next round's carry waiting.

## The test
`questions_about_other_rounds_do_not_hold_up_long_results` in `lab/tests/records` is expected to fail.
