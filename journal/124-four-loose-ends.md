# Four loose ends

Journals 101, 111 and 115 each ended with something that was not tested or not mended. This is what we found there.

## Copies of disks that vouch for each other
A worker that restarts on a copy of its disk looks whole, and its report counts before it has recovered
([journal 101](101-looking-for-the-forks-siblings.md)). We staged that on seven real intakes, in `intake/src/tests/old_disks.rs`.

A saved sheet has five signers. One that recovers hears five of its six peers, so three of the other four signers. It misses
the sheet only if each of those three lies or is on a copy and has not recovered. With itself that makes **four faulty at once**,
and we promise two. Operators that only cheat later do not help: they have reported the sheet by then. The test tries three faults
in each mix, with the sound signers cut off, and those on copies wait. That passed before any change. It is without the grace
period, which is known to lose a sheet at three.

With two cheaters and two copies the sheet was lost, even though its last sound holder was only half a second late.

| mend | against it |
| --- | --- |
| Count only peers that have recovered | After a power cut there are none. One silent cheater would then stop the shard for good, or force the grace period |
| **Say in the report that the sender is recovering. If one of the five is, wait a second for the sixth** | A second more after a power cut, if one operator stays down. Four faults still lose the sheet if its last holder stays cut off |

No rule can do better in that last case: to each operator it looks exactly like a power cut after which one stays down.

## A batch was 256 MiB on any machine
How a round is cut picks the masks, so the size must be in the log. We did not add a setting. The operators already state a budget
for one auction, and are told to keep it at a quarter of their memory. A batch is now that budget, or 256 MiB if that is less.

That was not enough. With 400 MiB and a budget of 64 stated, six carriers that flood `market` still had the workers killed, in the third
of four streams. Sheets were allowed all of the stated memory, while triples and batches each took a quarter on top, and the record of what
was sent grows with the bids. So sheets now leave 1 GiB for clearing, or half of the memory if that is less.

We took that for the mend, after a run of an earlier build that gave sheets 200 MiB was published in 8 s with a peak of 311 MiB. It is not
enough either. On the final build, with a machine that was overloaded five to eight times, and one run each:

| `memory_mib` | budget, MiB | killed above 400 MiB | never killed |
| --- | --- | --- | --- |
| 400 | 64 | 16 kills, no result in 41 s | published, at a peak of 565 MiB |
| 400 | 16 | 7 kills, no result in 36 s | |
| 200 | 32 | 7 kills, no result in 36 s | 451 MiB, and no result yet after 36 s |
| 100 | 25 | no kill, published in 31 s, at a peak of 309 MiB | |

A batch a quarter of the size did not help, so the batch is not what fills the memory. We suspect the record of what was sent, which
grows with the gates and which nothing charges to a bid. We did not measure it. So `memory_mib` is not yet a ceiling.

Operators that state nothing, and have 400 MiB, still get no result until memory is added: they have signed for more bids than fit. The
worker's log now says so, and what to state next time.

## The bound on rows, against the engine
The engine now notes the most rows that any variable has had. Two generators test the bound against it: the one for the core form,
and a new one for source programs whose lists grow by ranges, groups, nested maps and loops.

The first run failed for 21 of 500 programs. That was mostly the test's fault, as it counted only the first stage's bids. What was left
were the meetings of a tournament's heats, such as 10 for 5 bids. They are not the program's rows and have a cap of their own, so the
count now leaves them out. After that the bound held for 16,000 programs of the first kind and 1,500 of the second, less those whose bound
is above 100,000 rows, which are not run. About half were within a factor of two. We had expected to find it too low again.

## The estimate of bytes, against the allocator
One auction, cleared by a committee of one, with an allocator that counts:

| rule | bids | peak, MiB | estimate, MiB |
| --- | --- | --- | --- |
| `market` | 1,060 | 47 | 0.6 |
| `market` | 194,913 | 48 | 108 |
| `capacity` | 156 | 50 | 0.1 |
| `capacity` | 149,943 | 35 | 53 |
| `tender` | 154,205 | 38 | 46 |
| `netting` | 706 | 33 | 123 |
| 65 secret lists that are all read at the end | 154,205 | 247 | 46 |

The last row is the flaw that we suspected: the estimate was for the largest step. It now also adds up the variables that are alive
together, and for that rule it is five times what it was.

The first and third rows were a surprise. On few bids the engine spends gates to save exchanges, and that takes up to 50 MiB
whatever the bids. The estimate still leaves it out, but a worker counts 64 MiB at least for each batch that it runs at once.

## Envelopes, with cheaters
`lab/tests/envelopes.rs` has a payee that never bids and to which no operator gives a pad key. Two operators are honest until the
envelope is opened, and then lie to all their peers or to half. The payee reads its results, and both are named. Five other
ways of cheating change nothing either. We found no defect. With envelopes turned off, both tests fail.

A rule without state still makes no envelope, since that would add an exchange to `lane`.
