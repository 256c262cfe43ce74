# Older words

Older entries use these words, as do a few commands, keys and metrics, which are never renamed. The [glossary](../docs/glossary.md) has today's.

| older word | read it as |
| --- | --- |
| adoption of a record | state sync |
| chronicle | a control node's store of results |
| claim (of a block of triples) | triple proof |
| clear value, in the clear | plaintext |
| courier, scribe, switchboard | the parts of a client that submit sheets, write its journal and ask a quorum |
| desk, clerk | the task of a worker that drives intake |
| envelope | a bid's sender and slot |
| epoch, on its own | seed epoch |
| excerpt (of a vector) | range proof |
| giver | sender |
| hold, held seal | availability ack, certified seal |
| hope | the fast path |
| inheritance, heir | handover, and the worker that it goes to |
| joint computation | MPC |
| lasting state | persistent state |
| life | incarnation |
| named | blamed |
| pace | pacemaker, or the interval of a group commit |
| patience | timeout |
| place | index |
| planted bug | mutant |
| post | the part of a worker that serves one shard |
| prepared product | triple |
| pulse, beat | heartbeat |
| ration | rate limiter |
| rehearsal | dry run |
| sealed bytes | ciphertext |
| witnesses (t + 1 of them) | one honest |
| the crates `sharing`, `joint`, `log`, `editor`, `harness` | `mpc-core`, `mpc-net`, `consensus`, `lsp`, `devnet` (and `audit`) |
