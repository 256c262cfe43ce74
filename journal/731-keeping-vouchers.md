# Keeping vouchers

## The problem
A voucher cannot be made again once its seeds are erased, so it is as dear as a record. Records had since got four mends that vouchers lacked. By reading:

| records | vouchers |
| --- | --- |
| A damaged one is fetched again | The journal's error would have stopped the worker |
| They are [scrubbed](bugs/426-records-rotted-unnoticed.md) | Only the latest was checked, at a start |
| A new disk [serves only when it has them all](bugs/339-records-of-quiet-rounds.md) | Seven disks that were replaced in turn could lose them |
| An old owner hands them over | It did not |

A shard with over 120,000 recipients got no voucher at all, since a column had to fit a frame. Bids can choose recipients.

## What should be on the disk
| option | against it |
| --- | --- |
| The host's witness watches vouchers | One rotten voucher would refute the disk, and with it the evidence for intake. It does not watch records either |
| Wait for the voucher of every published window | One that was never made would keep every worker from serving for good |
| **Wait for those that the log has, unless four counterparts lack one too** | Two cheaters and two new disks can make a worker serve without one. It goes on asking |

The log names only a shard's latest voucher, so an earlier one may not exist. That is why peers say when they lack one.

The log also replaced a message. A worker that is late used to be sent the voucher in answer to its question about columns. Now it sees it in the log, and fetches it as it would an old one.
It goes on making it meanwhile, since a cheater can collect five votes, put the certificate into the log and keep the leaves.

## A wrong guess
We took it that a new owner would ask the old one, as it does for records. The first test of that hung. The new owner had every record from its peers before the old one had offered anything,
set aside the voucher that the peers lacked, and answered the offer with "I need nothing". It now asks for each voucher that it lacks before it says so.

## Pages
The voucher's root is now over pages of 8,192 leaves. Each page has the certificate and its own path, so it proves itself, and any peer may send any page. Pages are padded to one length on disk, so
an answer to a peer or a party reads one page. A page of five columns is 1.4 MB, where five whole columns were up to 20 MB, more than a counterpart's queue holds.

We first allowed 32 bytes for a leaf. A digest is encoded in 33, so the padding would have cut every full page short. A test of the bound showed that before any cluster did.

A worker still holds its own 15 columns whole while it makes a voucher, which is 480 bytes for each recipient. The largest voucher that a cluster has made in a test has 16,394 recipients.

## Erasure
A window's seeds do not age until the log has its voucher. While rounds go on, the backlog ends that wait. A retired rule has no more rounds, so a voucher that could not be made kept its seeds for good, and they open bids.
A worker now holds them for ten minutes at most, and goes on trying until they are erased. By default that is an hour later. The timer decides only whether a proof can be had, and only with more than two operators in trouble.

## The tests
In `client`'s `vouchers`: a voucher that is torn or rots on all seven disks in turn, seven disks that are replaced as soon as each serves, a voucher that only an old owner has, one of three pages with two operators down,
a power cut at all seven, and both sides of the wait for erasure.
