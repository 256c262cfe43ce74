# Accounts: one key at a time, which all devices share

## The problem
Tried as a broker and a small carrier would, the board cleared auctions and nobody could trade on it. An award said `shipper-0`. A lost key meant a new party, a broker needed
two unrelated identities, and joining took five administrators typing one key.

## Whose key signs
| option | what the nodes need | verdict |
| --- | --- | --- |
| Each device signs with its own key, and the account has a separate reading key | A device's index in every sheet, reservation, appeal and record, and party seals for each device. Pads and the reading key must be shared and replaced all the same | Not built |
| All devices share one working key for each role. The record seals its secret for each device | A party has a list of keys, by round. Nothing in a sheet changes | Chosen |
| One key for all of an account's roles | A role in `Hello`, and a key that names several parties wherever one is looked up | Not built |

Devices are then what copies of a folder have always been: rival processes under V1 to V6. A sheet's check gains a look at an empty list. The price is that the record does not say which device bid.

## When the new key takes over
Workers are at different heights, so each use changes hands at a point that nobody passes without knowing: sheets and pads at the first round that is not open, outputs at the first window that is not agreed,
and versions at the change's height. The open rounds are sealed off by R6 and R7. So the account is silent for up to two rounds, and cannot withdraw what a thief has saved.

Letting the new key bid at once would take the key's serial in the header, in the shuffle's rows and in the pad cache. A thief can also sign the highest version there is, and use up the quota, so versions and quotas
would have to go by key as well. That puts work on every sheet for a rare event, and was not built.

`verify/models/tests/key_change.rs` came first. It has eight safeguards, and each breaks a promise when it is taken out. The least obvious one is for an *honest* device that has missed the news: it would encrypt
a later bid under pads that the thief has. The sheet is refused, but the price has leaked. A client signs only once three operators have told it the round's epoch, so it was enough for gateways not to tell a replaced key.

## Wrong guesses
- **Secrets as a hash chain from the recovery key.** Two cheaters and one operator that lags can show the owner an old record, which lists the stolen device. The next removal would seal the *current* secret for the thief,
  although the ledger refuses that record. Secrets are now drawn, so a refused record's secret serves for nothing.
- **Sealing the owner's copy by HPKE too.** A stolen device knows the secret, so it could write a record that opens, with one more device in it. Only three operators' word stood in the way. The owner's pad now takes the recovery key itself.
- **That ending a thief's links keeps it from reserving versions.** A sibling that lags still relays, and workers never checked a reservation's signature. A change of key is now a restart for that one party, and only such parties pay for the check.
  A thief could also draw rows for rounds far ahead, so a draw must now be for a round that has opened.
- **That a sheet of the old key could simply wait for its verdict.** V6 holds all reserving back until then, so a remaining device could not bid in its first new round. The test of a theft found it.
- **That the allowance of changes bounds the ledger.** 500,000 invented accounts of 2 KB are more than a worker's feed can start with. There is now a common room, and 1 KiB that each account has whatever the others do.

## Profiles
A salted hash in the ledger would let a profile be erased, but needs a second replicated store. Company data is public in this trade, so the profile is in the record.

A result does not list an auction's bidders, and a private output can name a party that did not bid. So "fetch all the bidders' profiles" was neither cheap nor enough. A client looks up whom the public record names,
and reads the whole directory if the *type* of a private output can name anybody. Private information retrieval among seven servers, two of which lie, would be a new mechanism, and was not tried.

## Figures
`cargo run -p bulkhead-client --example accounts -- 500000`, in the optimised test profile, with every allocation counted, on a busy machine:

| | |
| --- | --- |
| a batch of 64 applications | 26 KB; 2.1 ms for its signatures; 5.5 ms at each worker |
| the ledger in memory, with the parties | 638 MB |
| its snapshot | 162 MB, of which the parties are 24 MB; 1.0 s to encode, 10.6 s to decode |
| a page of 512 profiles | 46 KB, 5.2 ms |

On real processes, `registrar accept` took 3.8 s for a file of 1,000 applications with one bad one, and 0.4 s for the same file again.

A worker gave up on its feed after five seconds without a whole frame, so it now waits while bytes come. The time of a sheet's path was not measured.

## Files
108 variants of a profile, a form's export and an application gave no misreading. 12 were refused, each with its cause: empty files, missing columns, control characters and a Markdown fence.
An application is hexadecimal between two words, and all else is passed over, since its signatures show whether it is whole.
