# A simulated reset did not reach the link's reader (finding 181)

## How it showed
The worker's test `carried_secrets_survive_restarts_lost_disks_and_new_seeds` failed once in a developer's run, with 97.7% of its bids saved. It failed under 6 of about 470 values of `BULKHEAD_SHUFFLE`, such as 99, 150 and 233.
No saved bid was lost. Two sheets were refused as late.

## The cause
The fault was in the simulator. After a power cut, half of a machine's links go unnoticed for up to 5 s, "unless it is back and we write to it". Such a write did fail with a reset.
But the link's end had already been set for the later moment, so its reader went on waiting. On TCP a reset wakes the reader too.

In the test all seven workers lose power 3 s before a close, and are back at once. One bidder's sheets went to five such links, and reached only two operators.
Its prober took 3.6 s to replace them, as it would if the network had swallowed the resets.

## The mend
A reset from a machine that is back brings the reader's end forward. The worker's test is unchanged. `Machine::crash_silently` still gives links that stay dead.

## The test
`a_machine_that_is_back_resets_an_old_link_for_its_reader_too` in `simulator/tests/links.rs`.

## What it cost
Simulated runs with a crash have other schedules and fingerprints. The product is unchanged: where resets are swallowed, a bidder still needs up to about 4 s to replace its links, and a bid made meanwhile can miss the close.
