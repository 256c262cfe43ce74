# Changing the roster

## The problem
No key could be replaced. A stolen one was a cheater for good, since it could ask for each new epoch's seeds. `Roster` was one fixed list, and about a hundred files mention it.

## The idea that made it small
Until its seeds are erased, the old key is one of the two faults whatever we do. So for the rounds that are open, the old key and the new one can be treated as *one operator that may equivocate*.
The new key's nodes then simply rejoin, as after a reboot or on an empty disk, and no rule of intake, recovery or computing changes. Secret state crosses in the carry, as at every epoch.

## Options
| question | tried or weighed | chosen |
| --- | --- | --- |
| What does a newcomer get? | Carry keys alone, each from three holders. It could then not compute the open rounds, so those would run on six operators, and it takes a new transfer | Its place's seeds for the unfinished rounds. The price is that it could help to read the rest of that epoch. A second replacement must wait, and nothing earlier is lent |
| How does the log learn of a change? | Ending the consensus epoch at the root's entry or the motion. But the log runs ahead of the ledger, and whether a motion counts depends on all of that | A second entry under five signatures, which the log can judge alone. It serves both procedures, and is also the link by which outsiders follow |
| Who vouches for the old key's last rounds? | A further certificate, gathered by gossip and lost at each restart | The next ceremony signs the roster's id. That needs no message, and also voids every ceremony that began before the change |
| Do rounds wait for the new seeds? | A pause of opening. Postings, quotas and clients assume in over thirty places that two rounds are open | No pause. `roster status` names the first round under new seeds |
| Which keys does a check mean? | A roster argument for a window at every check, by a sweep of all those files | A statement names its window. One that names none counts under present keys only, so a forgotten one fails safely |
| How do running tasks get the new keys? | Restarting every node at the change, or a lock around the roster | `LiveRoster`, a chain of versions that is read without a lock. Only the changed operator restarts |
| What is in the cluster file? | Present keys alone. Every comparison with the genesis would then need a history | Each place also lists its former keys, so a file of any time names the same founders |

## Traps that the design had not listed
- The cache of checked entries outlived the key. An entry under a retired key would have taken effect only at nodes that had seen it in time, which is a fork.
- A thief's last word on erased seeds stayed in its peers' memory, and with two later cheaters would have made three.
- A cheater could rotate to another's announced key first, and void that change. So the new key signs too.
- A bidder believes three operators. A leaver and two cheaters are three, to one that has been away. So gateways send the history first, the folder keeps it, and the signatures of an appeal name the roster.
- Five retired keys could forge a history that passes each place through its true key and on to their own. So a history must pass through *all* of a file's keys at once.
- After seven rotations a returning bidder knows no key to dial. One kind of link therefore checks none.
- A node that stopped the moment it saw its key retired could take with it the fifth vote that the others needed to see the same. So its log runs on for three seconds, also at each later start.

## What went wrong
The first test on real processes stopped two operators as soon as `status` succeeded, while the newcomer's worker was still copying books. That is three faults, and rounds rightly stopped.
The test and the runbook now wait until it serves.

## Left out
A proof does not lead to a current checkpoint, so five pooled keys can still forge one. Old lasting parts are handed on for good, since the ledger does not know whether a record has an early output.
A rotation loses the host's witness, which is named by the key, and so counts as a reboot.
