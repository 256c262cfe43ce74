# Keys that outlive the seeds

An independent attack showed that a winner lost its award with no fault at all. Its pad keys were in memory only, and the
operators erase an epoch's seeds an hour after its last use. After a weekend off it got neither its price nor the public
winner, and `results` exited 0. We had written the first half of this into the known limits, as if that settled it.

## The plain case
The client now writes an epoch's pad keys to a journal of their own, and syncs them before any sheet under them is sent. All
stages of a round have one epoch, so this covers rules with several. The keys are never pruned. They take about 360 bytes an
epoch, and the folder holds the bids in the clear anyway. We did not put them in the round's journal, since that is destroyed
some time after the round is read, when a later round of the same epoch may still need them.

Fetching results used to begin by waiting for the keys, so operators that withheld them also held up the public results. Now only
a private output waits. If one cannot be read, `Client::results` is an error. The command line and the agent use a second call
that gives all the rest, and mark the auction. The command then fails, but counts the window as read: the keys will not come back,
and otherwise it would never get past that window.

## A bid that pays out later
Lasting state can hold a party. A rule can then pay a bidder in an epoch that began and ended while it was away, so that it
never had the keys. A test with such a rule still failed with `Expired` after the first mend. We considered these, and built
only the last:

| | why not |
| --- | --- |
| keep the seeds until every output is fetched | Any bidder could stop the erasure for ever |
| pads for outputs from seeds that are never renewed | Three operators broken into over the years would read every output |
| each operator encrypts its keys for the party, and keeps that | It cannot be made again once the seeds are gone, so lost disks would lose it bit by bit |
| the same, in the log | About a megabyte an epoch in every ledger, since a control node does not know who needs it |
| the same, inside the certified results | |

The obstacle to the last is that no operator has all 21 keys, while five must sign the same bytes. But if the coins of each
encryption come from the seed too, all five holders of a seed make the same ciphertext. That ciphertext times the seed's
polynomial is a Shamir sharing of it. So the 21 ciphertexts are opened like any other shared value, with the error correction
and the blame that openings already have. The result is an *envelope* of 1,344 bytes, which is certified, stored and handed on to
new disks with the rest of the record. The encryption is HPKE, to the party's identity key.

It costs one more exchange, so only a program with state pays it, and only for a recipient with no sheet in that window's shard.
None of Tidewater's four rules has state. We have not measured it, and tested it with cheaters only [later](124-four-loose-ends.md). It also gives something up: that party's identity key now opens
that epoch for good. The threat model says so.

One trap: an output may go to a party that is admitted just as the window clears. Operators at different points in the log would
then open different things, and honest ones would be named. An admission now records the first window that was still open, and
only those from before the agreement count.

What remains is a party that a rule without state sends an output in a round where it has no bid. It must come within the epoch or
the hour after, as before.
