# Cold stores

## The problem
A worker kept every record on its disk, and a new disk fetched all of them before it said that it served. It also made no new voucher until it had every old one.

## Who may count on a store
The first design put each operator's claim into the log, and let everybody delete and stop fetching below the fifth highest. Three honest operators would then hold each record.
That needs an entry, a rule for cheaters' claims, and a way to take a claim back when a store is lost.

We chose that **each operator counts only on its own store**. A store is then part of its disk: all honest operators still hold everything, nothing is signed, and cheaters have nothing to claim.
The price is that an operator without a store can prune nothing.

The horizon is read from the store itself. Had it come from the log, a store that was lost with its disk would still have counted, and seven such replacements would have lost every old record.
The worker keeps a copy only so that a restart during an outage of the store fetches nothing.

## Reading
Having each reader fall back on the store would put its delays into the task that also reads carries for live rounds. Instead a question waits while one task copies the window back to the disk,
and no reader has changed. The price is that a whole record is read for one award.

## The library
`object_store` has folders and S3 behind one interface. By default it does not sync a folder's files, so we turn that on. Its own HTTP client would have added TLS and HTTP/2 to the `reqwest`
that Commonware builds, and follows proxies and redirects. Thirty lines over `hyper` replace it. We guessed that nothing else would then be rebuilt, which was wrong: it adds a feature each to `futures-util` and `crc-fast`.

## What went wrong
- A new disk fetched old vouchers only after its records. Seed 345546, which wipes disks in turn, then ran out of time.
- The drill closes rounds faster than vouchers are made. A worker moved a window before it had vouched for it, and read it straight back. It now waits.

## Left out
The log and the heads do not go to the store. Nothing deletes ciphertexts.
