# An independent check of the path of a sheet

**The question.** Intake by party, postings with terms, one close, draws, names and successors were all new. Can unpatched processes be made to lose a saved bid or posting, count one that they should not, or blame an honest party?
The check was made on 811d8d31, by somebody who wrote none of it. It lasted half an hour.

**No such case was found.** Two wrong answers were: [781](781-a-repeat-signed-its-terms-again.md), of which a part is open, and [782](782-a-forgotten-posting-never-ran.md).

## Random faults on real processes
Seven operators had two workers each, three shards and rounds of 8 s. The rule published each auction's terms and the sum of its offers, in which each carrier had 16 bits of its own. Every value was unique, so a result showed which request stood.
Four carriers and three shippers each used two folders by turns, one through the command line and one through an agent.

| struck | by |
| --- | --- |
| bidders | a kill in a fifth of the requests, repeats under a name at once and after the close, restored and emptied folders, revocations |
| workers and control nodes | kills of up to seven, pauses of three, two wiped or rolled back with and without a witness, most of them within 3 s of a close |
| the deployment | quotas of 8, groups, closes by hand, a new schedule |
| cheaters, two in each of three runs | `stingy`, `silent`, `favour`, `double-seal`, `fickle`, `false-outage` |

For each slot and reference, the value that stood had to be the last saved one, or a later one that was neither refused nor made after a revocation. A posting had to run with its own terms, and a repeat had to keep its first fate.
That held in 11 runs, with 221 rounds, 5,014 slots and references, and 14,943 answers of "saved". Every audit was sound and named nobody. Two runs were on a slightly older build, and one had both mends.
Three runs also compared the agents' lists with the results, which found 782. The checker was not tried against a planted bug, and all disks were in memory, so no write was ever torn.

## By hand
- At a full quota a bid and a posting could be withdrawn, the posting from an empty folder too.
- Revoking a party of a rule that had ended revoked it in the successor. A key that was revoked *before* the succession, and admitted to both versions, lives on. Revoking it again says so, but `succeed` does not.
- [Finding 308](bugs/608-ready-while-the-log-could-not-move.md) held with three control nodes wiped, and with two down and one rebooted. With three workers paused, or two down and one rebooted, `status` prints `STOPPED`, but also "ready", and exits with 0.

## Round trips of 6 and 16 s
Each operator and the bidders had a network namespace, joined by TUN devices that delayed every packet, since the kernel had no `netem`. A worker and a control node were restarted before the close. There was one run of each, with no triples made ahead.

| round trip | two first bids | a posting with terms | the close | its results |
| --- | --- | --- | --- | --- |
| 6 s | 113 and 115 s | 145 s | 116 s | 115 s |
| 16 s | 310 and 385 s | not in 400 s | 316 s | not in 600 s |

So bidders reach the operators, as [finding 292](bugs/592-no-link-over-a-long-round-trip.md) asks. But at 16 s the workers never linked to compute: see [783](783-a-worker-gave-up-its-own-dials.md). Fixed clocks remain, and cost only time:

- QUIC's watchdog allows 5 s, whatever the round trip. It fired again each time that its penalty ended. By a reading, one end has moved to QUIC before the other can have had a pulse, so the link ends. Workers were then seen to say that they were cut off.
- `status` waits 2 s, and then asks whether the control node is up. Beside its node, at 16 s, it says that too few peers are heard, although all six are linked.

## A second check, of the mends
Another independent check took 875e947f, which has the mends of 781 to 783 and of [788](788-a-proof-disclosed-the-operands.md). It found no loss and no leak, and one misleading answer.

**Named postings.** Five shippers used agents: one alone, one that was killed, two with twin processes, and one that was killed and restored from backups. Each posted, changed and withdrew eight references a round, and repeated its requests under their names, with new values each time.
In every round three operators' workers were paused or killed for 4 to 33 s, and the close came among the repeats. At the end all agents were away for eight rounds.
What ran had to be the last saved request or a later one, with the terms of the same attempt, and the agents' lists had to agree with the results.

That held in four runs, with 45 rounds, 1,800 references and 6,451 answers of "saved". Of those, 89 were repeats of a request that had got 503. The lists said `unknown` 96 times, and never denied an auction that ran.
The first two runs had only 8 of the 89. The later ones waited 11 s into the outage, since an agent that is still in touch gives up before it signs any terms.
The checker complained once, wrongly: a repeat had been contested, which may count. It was not tried against a planted bug.
Twins that took turns at random were told 55 times in the first two runs that earlier processes may have signed the rest of their quota of 400. No other party was.

**The misleading answer** came from reading. A file with terms gets 503, and another request then posts the same reference with other values. The file's repeat got 409, with the question whether to replace that posting.
But a repeat keeps its old version. So a yes would get "saved", and the other values would still stand. The 409 was seen on real processes.

| option | against |
| --- | --- |
| Give a confirmed repeat a new version | It signs terms again, and a script that always confirms would undo later changes |
| **Ask such a repeat nothing, like any other repeat** | Only `"repeat":true` tells that it is the earlier request that is saved |

`a_repeat_whose_terms_were_sent_is_not_asked_whether_to_replace_a_later_posting` fails under the planted bug `repeat-asked-to-replace`.
The text of the 503 is still "nothing was done", though the name is then in use. The guide says so.

**Proofs.** The three tests that 788 changed keep their assertions, bounds and seeds, and each still has a recipient with work to do.
`equal_outputs_are_sent_as_equal_bytes` now alters the bids under random rules whose shipper may read them all. Worlds with equal outputs must send it equal bytes.
That held once for 7,982 rules and 293,421 pairs of worlds, and the usual 120 rules catch `recipient-sent-operands`. These rules have one stage, and no group.
By a reading, the plaintext in a proof of bids is only what anybody may read.
