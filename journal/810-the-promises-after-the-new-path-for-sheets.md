# The promises after the new path for sheets

## The problem

Sheets take a new path from a new client, the circuits have changed, and there are snapshots, cold stores, following, admission from a file and a refounding.
An independent check, by a model that wrote none of that code, listed what the documents now promise and held recorded runs against it. The new rows are P100 to P116 of [the list](../verify/promises.md).

No run lost a saved bid, gave a wrong or second result, or named an honest party. One bug made an agent bid where it should not. P22 is still broken on a starved machine.

## A standing bid won a load that its carrier did not follow

An agent lists the first auction of each followed group, since that one takes the group's inputs. Standing bids went to whatever was listed. In `freight` a round is one group, so a carrier that followed
Norfolk also bid on load 0 of every round, wherever that began. The page says "Standing bids go only to auctions that you follow". The guide's "see no others" was true, and hid it.

It was found by reading, and then `following.py` showed it in four rounds of four.

| option | |
| --- | --- |
| Reword the page | A carrier would still have to haul a load that it never chose |
| Give standing bids only the auctions that the filter admits | A standing limit on trucks would no longer be placed, and the carrier could win more than it can haul |
| **The same, but a group's input still goes to the group's first auction** | Chosen. The preview counts by the same function |

A wrong guess: that an old folder, which follows other lanes, would overlook its party's bids and pass its cap (P83). A bid in an auction that the agent does not know already counts against the cap.

## Was any row narrowed?

No row was reworded. These sentences of the documents come nearest.

| the documents now say | rows | |
| --- | --- | --- |
| A held sheet is synced only in its turn | P18, P35 | The agent and the commands flush before they show a bid, which journals the held ones. So `pending` still means on the disk: P103. A program that uses the `client` crate must call `flush` |
| A client calls a held sheet late by itself | P17 | Only if it was never on the disk, so that no copy of the folder can send it: P102 |
| Under overload, sheets beyond a party's part are refused as late, although within its quota | P12, P22, P27 | That admits a breach, as the sentence before it did. The rows stand, and are broken |
| `Busy` holds a bidder back | P22, P50 | It takes three operators: P101 |
| A node goes on from a snapshot before it has the older blocks | P14 | It is not `ready`, and counts as a fault, until it has them: P110. Its votes were not watched |
| After a refounding, an audit begins with the new rounds, and earlier awards cannot be proved | P36, P77 | Those rows do not hold for the rounds of format 11 |
| After a refounding, a person deletes the old vault | P46 | Otherwise those seeds stay for good, which breaks the row |

## Changed tests

| test | as strict as before? |
| --- | --- |
| `under_overload_the_workers_go_on_at_full_speed_and_no_close_moves` | Stricter. It offers 6,000 sheets a second for 4,000, and needs 1,600 saved for 1,200. Its other bounds and its seed are the same |
| `with_empty_pools_the_products_are_made_on_demand` | Yes, for what it names. Its assertion and seed are the same, and the early blocks are now lost too. It no longer shows that `cold` by itself leaves the pools empty |
| `a_book_with_a_forged_copied_or_replayed_sheet_is_never_held` | **No.** The early seal confessed each forgery and was rejected by the log, and no peer saw its book. So the test would have passed if no forged book had ever been shown. Now only the book at the close confesses, and the test passes |
| `no_node_grows_over_200_rounds` | Yes. It leaves a volume's first record out of what it subtracts |

## Every run

All were on one machine with 32 cores, beside builds and other tests, at a load average of 60 to 330. They say nothing of speed. There were three builds:

- **A**: release, `fcee69da`. It lacks the cold store, the refounding, and the last changes to the door and the circuits.
- **B**: debug, `566a9162`. It lacks the refounding, and the last changes to the circuits.
- **C**: debug, `484f0fcb` with the two mends above. It lacks the same.

| run | build | outcome |
| --- | --- | --- |
| `chance.py` 81001 to 81004, `--small --crowded` | A | All 29 rules held in each. 71, 29, 40 and 4 of some 1,070 sheets were late. The longest waits were 76, 22, 43 and 28 s |
| `agents.py --cheat 6 lie` | A | Passed: 1,382 requests saved, 80 awards proved |
| `standing.py --seed 810` | A | Passed: 7 wins under a cap of 7 |
| `following.py` beside two `two-faced` | A | No verdict: the checker's own limit of 100 s ended it |
| The same, with no such limit | A | **Broke P107** in every round. The lists, the bid by number and the group's input were right |
| The same, `--aged` | C | Passed |
| `agents.py --aged`, and the run by hand | A | Did not start, since A knows no cold store |
| `agents.py --aged --cheat 6 two-faced` | B | Passed: 889 requests saved, 68 awards proved. Workers froze 168 windows and thawed 119, and one node fetched a snapshot |
| By hand, 19 rounds, aged | B | Passed. See below |
| `quic-far-storing` and `fleet-cut-off`, `--small --crowded` | B | All 29 rules held |
| `five-shards-wiped`, the same | B | **Slow**: 31 of 277 sheets of a round were late. Each left its client in the last 0.08 s, or after the close |
| `lane` at full size, `--workers 2`, `kill:1.0@-0.8+5 kill:4.0@-0.3+5` | A | **Slow**: 22,409 of 45,549 sheets were late. The clients were seconds behind, and none of those left earlier than 0.51 s before the close. The other 28 rules held |
| `wiped-in-clearing` at full size | A | **Broke three rules.** See below |
| `rush.py five-shards` | A | No figures. Its sampler got only one sample in a closing second, and it ended with an exception |
| The same again | A | It got under three cores. 17,104 of 22,805 and 22,751 of 22,832 sheets were late |
| The same, scheduled ahead of the other work | A | It got 13 and 17 cores in the last seconds. 7,831 and 3,985 sheets were late, none was repeated, and results came within 2.1 and 1.4 s |
| `wiped-in-clearing`, scheduled likewise | A | 36% and 50% of a round's sheets were late, which broke `timely`. P22 held. `every_sheet_is_settled` broke 716 times, as below |

**By hand.** A file of parties with one wrong row admitted nobody, and one with a BOM, semicolons and CRLF was admitted, twice over. One operator was away for nine rounds. Another lost its disks and its cold store together,
fetched a snapshot, and filled the store again. Then two more were killed, so that both were needed. A carrier that had lost its journals read and proved all 18 awards, the live audit was sound, and no cold store had its price.
A byte was also flipped in a snapshot's file, but no node said `snapshot-damaged`. It may have been padding, so P109 is not checked.

**`wiped-in-clearing`.** Of 234,793 sheets, 200,785 were late. The workers saved 2,000 to 3,900 a second in the first rush, and under 1,000 in the second. The clients were up to 14 s behind.

- `timely` and `sent_in_time_counts` broke. 21,532 sheets were given to their clients at least 1 s before the close, some 8 s before it, and were not agreed. That breaks P22, whether or not the client held them.
- `every_sheet_is_settled` broke 61,641 times, with sheets "given up as Late on the word of fewer than three". A's history shows a held sheet as sent, so the rule cannot tell R1's own verdict from a guess. No operator had answered any of them, and none was agreed. The history [has since been mended](850-an-independent-check-of-the-sheets-path.md).

Earlier checks had 25% to 48% late in this schedule, and it kept every rule on a quieter machine ([88](88-the-independent-check.md), [96](96-the-last-check.md), [145](145-an-independent-check-of-the-new-promises.md)).
The old code was not run under the same load, so this shows neither a loss of speed nor a gain.

## Again on the last node code

Thirteen runs were repeated on a release build of 714c9035, with nothing else on the machine: the posted acceptance round by the lab and by commands, agents beside a liar, standing bids, a wait for a person, six small schedules and two of
full size. Twelve kept every rule. `five-shards-killed` broke only `timely`, with 4,031 of 45,064 sheets late.
