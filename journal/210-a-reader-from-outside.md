# A reader from outside

## The problem
Whoever wrote a document cannot see what it takes for granted. And writing the protocol down had already exposed [a lost bid](203-reports-that-went-stale.md), so
its other arguments deserved the same doubt. An independent check therefore started from the README alone, knowing MPC and BFT but not this project. It followed
one bid from the client to a verified result, and `lane` from its source to circuits. It compared the rules of [protocol.md](../docs/protocol.md) with the code,
and went through the five arguments step by step.

It found one bug, which stopped results for good. It also found steps that the code earns and the document did not, and many words that were used before they
were explained. It found nothing that loses a bid, leaks one or changes a result. But this was reading, and no proof.

## The bug: a close that never came
"Their closes come, since moves are bounded" covers a close that keeps moving. It does not cover one that is suspended and never moves.

Let three operators see an outage and two see none, and let the last two then die or fall silent. Two denials do not refute the outage, and two seals do not make the
others close. So all rests on the move, which needs three proposals within 5 s of each other. An operator corrects its own clock only if that is *ahead*. If one
of the three was more than 5 s *behind*, the proposals never agreed. All three stayed suspended, and since they took no bids, their overtime never ran out.
In `intake`'s test `slow_clock`, the log had no seal two minutes after the close.

| option | |
| --- | --- |
| Let a slow clock follow its peers' | The close would move. But with four operators, one cheater and one fast clock could then drag an honest proposal as far ahead as they liked |
| Let the ledger take an early proposal | The 5 s are what keeps two cheaters from choosing the close |
| Count all suspended time as overtime | Two cheaters could keep one witness in touch while the outage lasts, wait until it seals, and use its word to refute the outage. A test holds this |
| **Count it once a quorum has reported or denied, and there is still no move** | Chosen. It adds no timer and no message, and with good clocks it gives cheaters nothing that they could not do by denying |

The price is that in this case the close does not move, and the result is up to 45 s late.

## Gaps in the arguments
| the stumble | what was done |
| --- | --- |
| "At most two are faulty at a time" allowed a mobile adversary. Two operators could give receipts and keep nothing, and two others could later seal books without the sheet. The argument for saved bids is false in that model | The model and the threat model now say that a Byzantine operator is faulty for good. Only lost disks may move. Secrecy already assumed this |
| "Honest" meant "not faulty now", but the arguments count honest operators at two different times | It now means "not Byzantine", and each argument says where a lost disk matters |
| "By W2, q signed before it reported" holds only if both come from one incarnation of q | The code takes a report only from its sender's current incarnation. W3 now says so, and the argument has both cases, among them a replaced process that signs late |
| The argument for recovery needed five reports, but the grace period and a handover go on with four | It now starts with the case of a current disk |
| Nothing said why a window that opens after a restart needs no recovery | Added: all of its receipts carry the new incarnation |
| Availability ended at "it has stored the record". No rule got a lost record back | The code does, before it says that it serves the shard. That is now W6 |
| A shard that moves leaves its records behind. What if all operators move it at once? | They cannot, since a move needs five others that serve the shard. The document had left that rule out |
| U2 let a window continue a stock under any serial | The code also compares the serial, and U1 and U2 now do |
| Secrecy began with "two operators lack one seed", and did not say why they never learn it | It now cites K1, K2 and K5 |
| "An honest control node signs only" one head | It signs a second if a certificate contradicts its own worker. H2 says so |
| S3 demanded a book "within the quotas", which would refuse the books that W5 makes | It now links to the real bound, and says that only a sender's first seal is heeded |
| The threat model said that a saved bid is lost only if four signers are faulty, but three cheaters can lose one | It now assumes at most two cheaters there |
| The README promised the program's result "on the saved bids" | It is on the agreed bids, which include the saved ones |

## Words and names
| the stumble | what was done |
| --- | --- |
| The README never said what an operator is, nor what `declassify`, `endorse`, `award` and `+\|` do | Each has a clause |
| protocol.md used genesis, seed epoch, slot, version, tick, sync, serial, stock and α before it defined them, or never did | Defined at first use, or linked |
| Its tables named `Held` and `ShardResult`, which are no messages. The code has `Ack` and `Cleared` | Corrected, in the threat model too |
| The threat model leaned on ack, record, epoch, calendar, fold, template, carry, feed, sibling, claim, heir and "the dearest costs" | Defined in its opening list, or replaced by plain words |
| The limits measured by "Tidewater's load", listed two commands that were only ever planned, and named four programs without introducing them | Each now stands by itself |
| "Release" meant both a declassification and a version of the software. "Seed" meant both a PRSS key and a run of the simulator | The pages say "software release" and "run", and the glossary notes both pairs |
| The code says excerpt, attestation, publication, product and correction, and the glossary did not | Added |
| ARCHITECTURE.md spoke of the log, the ledger, workers, seals, acks and heads without saying what they are | Defined |
| Its path for a program skipped how the program reaches a worker, and never reached the `circuit` crate | Two steps were added, with the commands that print each form of `lane` |
| No module cited the rules, so the map led only from the document to the code | The main modules on a bid's path now cite their rules |
| R5 was said to be in `client::bidding`, and P3 in four modules that do not hold it | The map now has `submitter` and `triple_block` |
| The compiler's "seal" is one step, and the runtime's is one operator's signature | `compiler::choreography` says how they relate |
| The rename had left "named" for blamed, "place" for slot, "lives", "heirs", "Signs of incarnation", the crate `log`, and an old test's name | Mended |

## Suspicions that came to nothing
- A journal that is replayed after a kill is taken as synced. It is: `host::real::disk` syncs each file as it opens it.
- A restarted control node might feed a worker an older ledger, which would break W2. The worker keeps the longer one.
- A worker on an old copy of its disk might pass that off as current in a handover. It vouches only for an incarnation that it has run from an empty start, or
  has seen through recovery.
- A sheet's id leaves out its signature, so a forged copy might earn its bidder a final refusal. A gateway takes a sheet only on its own party's link.

## What was not read
The label checker, selection's cuts, the circuits' gadgets, the prover's algebra, the pacemaker and the transport were read only as far as their modules' documentation, or not at all.
