# Memory is a ceiling

## The problem

Told that it had 1,024 MiB, a worker held 1,817 for four members of `netting`, and 2,001 for 30 parties that never read. Most of the first was what
had been sent, kept for laggards. That follows gates, which no quota counts. And a party that sends each operator other sheets fills seven books,
none of which may be refused.

## Options

| | |
| --- | --- |
| Price all of it into the quotas | On paper, Tidewater's quotas under `market` then need tens of GiB |
| Compute a laggard's products again | It would let a cheater order heavy work again and again |
| Map a file into memory | The attack's own prototype: 1,390 MiB became 498. But it is `unsafe`, and pages that are read count as resident again |
| Always write to disk | That puts the disk between the close and the result |
| **Memory while a budget lasts, then a scratch file** | Chosen. A round that fits the budget touches no file |

`host::Spool` is that one mechanism. It keeps vectors, products, claims, sheets, a journal that is replayed, and the pieces of a record, which is now written,
adopted and read back piece by piece. The table of shares goes to disk in sorted runs, and that replaced its deferred sheets, which every batch had to share again.
Shares must never be readable from a disk, so the file has no name and is encrypted under a key that is never stored. We read sheets from this file and not from the
journal, which is away during every sync. A finished block of products also held its peers' claims and answers for good. After 16 more blocks it now keeps only what we sent.

## Links

All bidders' links share one budget. Refusing whoever comes last would let hoarders starve the rest, and dropping the largest queue would hit the busiest honest
reader. So the party that has been above its share for the longest loses its links. Our first version gave each party an equal share of the whole budget, and its own
test failed: ten parties that sat just within their shares left no room for one reply of 6 MiB. The shares now add up to half.

## What the check found

`checks/memory.py` gives each worker 512 MiB, fills every default quota in both open rounds, adds 30 parties that never read, and kills a worker that passes its memory.
These are unoptimised builds with four heavy threads a worker, on a busy shared machine. With each operator sent other sheets:

| version | peak | outcome |
| --- | --- | --- |
| Everything spooled | 513 MiB | Killed while sheets came in. The index of up to 917,504 sheets was too large |
| A smaller index, and a third fewer sheets in the capacity | 472 and 520 MiB | Killed in one run of two, at the operator with the slow readers |
| Tiny frames and write buffers counted, and 192 MiB set aside before the rest is divided | 376 MiB | Both rounds stored, in 89 s |

We had counted a link's frames by their bytes. But one read of the socket can bring tens of thousands of ten-byte requests, each with an allocation of its own.
We changed that together with the fixed part, so we do not know how much each gave. The allocator also kept freed pages for half an hour. From half of
`memory_mib` on, it now gives them back at once.

The other cases, with 2,000 auctions. No worker was killed in any. Two were stopped after 330 s of clearing, with their memory flat, so they did not pass:

| case | peak | outcome |
| --- | --- | --- |
| `dock_slots`, which has a loop | 268 MiB | Both rounds stored, in 37 s |
| `market`, with two operators dead | 339 MiB | One round stored, and the second in its last stream |
| `netting` | 325 MiB | The first round in its third stream of four |

With 150 auctions, so that most of its bids are amendments, `netting` passed: both rounds in 72 s, at 291 MiB. So did `market` with 40: 109 s, at 305 MiB.
With all bids in one auction, and each operator sent other sheets, it passed in 85 s, at 346 MiB.

## What is left

In one of those runs the operators took 39 s after the close to fetch and check each other's sheets. That costs no bid, but it is a wait that bidders can cause.
[Journal 199](199-what-a-round-can-take.md) measures it again, and says why the full `market` and `netting` cases take so long.
We did not measure the wait from the close to the result before and after this change. The rest is in [the limits](../docs/limits.md).
