# A sighting is kept once

## The problem

Seven workers on two cores have 41 µs each for a sheet, if they are to take 7,000 a second. About half of that may go to the work that follows once a sheet's bytes are read.

`cargo run --release -p bulkhead-intake --example seven` runs that work alone: seven intakes on one thread, 350 sheets a beat from 640 parties, a tenth of them a beat late at each operator. It took **25 to 36 µs**, of which the
sheet's own signature was 5 to 7. The profile was flat, and mostly cache misses.

- Each sheet had three signatures and three Merkle paths of its own. They were encoded twice, and were four fifths of the journal.
- Each of six peers names a sheet twice. Each lookup followed a pointer to compare the id, and each sighting touched up to fourteen maps.
- Each of six copies of a book looked up the party's quota, and counted the sheet against it.

## What we did

**A signature is kept once, with one proof for the part of its group that we use** (`evidence.rs`). When the whole group is used, that proof is empty. To keep whole groups would have been simpler, but a cheater could then
make us store 8 KB of made-up ids for each real sheet. A sheet's paths are worked out when a peer asks for it, and the hashing is charged to that peer's allowance. No rule of the protocol changes, and the model of receipts,
which drives the real intake, passes as it was.

**A book is not counted unless it could be too long** (`quota::Surplus`). The sheets that we took ourselves fit one quota. While all others fit six, no book without repeats can pass seven.

The machine was busy, and the same binary varied by half. So each run also times the sheets' signatures alone, and the table is scaled to 6 µs for those. Each row is the median of five alternating runs, and takes one change back.

| | µs a sheet | that change's gain |
| --- | --- | --- |
| now | **15.0** | |
| every copy counted against the quotas | 17.4 | 2.4 |
| groups of 64 sheets, not 256 | 16.3 | 1.3 |
| SipHash, not aHash with a secret seed | 15.9 | 0.9 |
| early sightings checked when they come | 15.0 | none |
| before | 30.2 | the rest, 10.6: shared sightings, one cache line for each sheet, shared items in the journal, encoding without a growing vector |

The parts of the last row were written together, and not timed apart. The journal takes 215 bytes for a sheet, where it took 958. At three sheets a beat a sheet takes 42 µs, where it took 52 (one run each).

## The size of a batch matters more than all the rest

| sheets in a batch | 32 | 64 | 128 | 190 | 256 | 350 | 512 | 1,024 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the signature, µs | 9.6 | 10.5 | 12.0 | 13.2 | 7.1 | 6.1 | 4.9 | 4.0 |
| all | 22 | 20 | 19 | 20 | 16 | 15 | 13 | 11 |

These are means of two runs. Below 384 terms the library uses Straus's method, whose tables reach about a megabyte. We now check such a batch in runs of 40 at most. At 128 sheets that took the check alone from 11.5 to 10.1 µs.
The whole benchmark did not gain (18.4 and 19.4 µs, with other changes between the two builds). We guess that its seven intakes keep each other's tables warm, which real workers cannot. So this gain is not established.

## What failed
- **Checking early sightings only on demand** gained nothing here, at 350 sheets a beat or at 3. It stays, since sightings of sheets that never come now cost no check.
- **A small table of the latest sheets** in front of the index: 14.1 µs against 14.6, with the signature at 5.6 against 6.3. So it gained nothing. It is the commit "Look for a sheet among the latest first".
- **Items of 32 KiB that mixed large sheets with other records** failed two tests in `large_handover`, which compare an heir's items with the old worker's. A large record now has an item to itself.

## Not tried
- **Cached keys.** The library decompresses each key again in a batch, and does not expose its curve.
- **Five unchecked sightings in place of three checked ones.** Links are authenticated, so three of any five are good. It would save two checks a beat, and need a second path for when two peers are down.

## The floor

The sheet's signature is 6 µs, and we estimate 1 more for hashes and the operators' signatures. We end at 15, so at twice the floor. Of the rest, about 2 µs are the index's misses, 2 decoding and inspecting, and 1.5 receipts.
Each copy of a book still keeps 32 bytes for a sheet that its index already names.
