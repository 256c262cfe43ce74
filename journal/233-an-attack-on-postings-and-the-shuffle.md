# An attack on postings, the shuffle and delivery

An independent check read everything that lets shippers post, takes sheets by bidder, and delivers results in one answer. It assumed two cheating operators, any number of cheating parties,
and crashes with old or empty disks. It looked where two parts meet. It found no leak, and no way for cheaters to change a result or lose a saved sheet.

## Mended

**One sheet could take seconds of a worker's time.** For each input of a group, checking a sheet searched the listing for an earlier auction of that group. Posters choose the groups. The check comes before
signature and quota, and a party may send 32 MiB a second. The ledger now keeps each group's first auction. A price for the search would have been paid by honest carriers too.

| groups | sheet | before | after |
| --- | --- | --- | --- |
| 2,000 | 12 kB | 4.2 ms | 0.5 ms |
| 10,000 | 60 kB | 95 ms | 2.5 ms |
| 50,000 | 334 kB | 2,488 ms | 13 ms |

**A poster could make persistent state grow for ever.** State is never deleted, and every window carries all of it on. That was harmless while administrators chose the keys. In a simulation with 2 to 8 auctions
a round, the carry grew from 3 keys to 48 in 20 rounds. One poster with a quota of 2,000 could add 288,000 a day.

| option | why not, or why |
| --- | --- |
| Drop state that has not been listed for long | It cannot be replaced |
| A quota of keys in each admission | One more number for administrators, in every motion and command |
| 16 keys for each posting of the quota, counted by the ledger | Chosen. State is bounded by 16 full listings, old keys always work, and raising the quota makes room. The poster is told `too_many_keys` |

**An auction could run without its saved terms.** A poster that gave its own version, lost its disk between terms and posting, and posted the same again, signed the terms twice. The posting was listed, the terms were
void, and the poster was blamed. The client now always takes back its saved sheets first, and refuses that version. Terms that were never saved can still be hidden from it, so such a caller must use new versions
after a lost disk. The agent and the command line leave versions to the client.

**One operator could fill a bidder's memory.** A bidder kept the whole answer behind each shard's claim, so a cheater could leave a full frame for every shard: 7.5 GiB at 128. It now keeps only the shard's part,
and 256 MiB for each operator. A claim of more auctions than its head has is dropped, since it was sorted anew after every answer.

## Not mended

**Quotas are not exact, and a rule with groups takes them to be.** A party that sends each operator other sheets gets five quotas into the agreed set, and 17 with two operators' help. A ledger listed
50,000 postings where the capacity and the budget were 10,000. Without groups the budget rests on slots, which cannot be stretched. With groups it rests on quotas. Cutting the excess would drop saved sheets
([114](114-no-quota-loses-a-saved-sheet.md)), and a budget for 17 quotas would leave little capacity. It takes many cheating parties. It was mended later, in [241](241-overdrawing-a-quota.md).

**Bidders in one auction can have different closes.** A close moves for one shard, which used to mean for some auctions, and now means for some bidders. With three workers of one shard down for 6 s,
that shard was sealed 17 s after the other. Its bidders learn no bid, but they can act on later news. To prevent it, every seal would have to wait for all shards. The threat model says so now.

**A posting is not listed if the rule is retired before its round.** Its poster is told. The promise now names that exception.

## Tried in vain

These rest on reading the code, and on the tests that exist.

| attack | why it fails |
| --- | --- |
| Order a true page of postings before its votes, so that the log drops later copies as repeats | The log takes an entry again from whoever has seen it final |
| Postings or fragments that decode to more than a frame or a budget allows | Weight counts what is decoded, and an encoding is at most a quarter larger |
| Two honest workers with other batches: one from a stream with stray sheets, one from a rescue | Only lines that count are weighed, and bids are ordered by sender and slot |
| Mix the pages of two processes, or of a stream and a rescue | Only the manifest's stream counts |
| Make a rescue cut a window again and again | It is cut once, and transfers are charged |
| Terms for another posting, round, epoch or group | They name reference, version and parameters inside a sheet of one window, and a group's input cannot be terms |
| Two spellings of one key of state or of a group | Words are bounded by their types, and a key holds no payload |
| A hostile string or date among the parameters | Every bit pattern has a text |
| An honest report taken for another watch, or a silent shard for an empty one | Tickets live as long as their link, and `absent` is honoured |
| Send bidders to a false home | Only the operator's own listed gateways are followed |

The simulator passed all 300 seeds from 8,300,000, before the mends. 227 of them listed postings, 203 turned terms into bids, and 24 needed a rescue. It passed the next 300 after the mends.
Rescues were rare there, and it draws no rule with groups. So 251 more runs were staged with four shards, terms, drawn cheaters, and faults twice as often. 83 had a rule with posters, groups and state,
and 82 needed a rescue. All kept every promise.

## The tests that had been changed

Most were as strict as before. Two had lost something, and have it back. The control with three false listers had been given a head start, and the test with two had not, so its cheaters could lose the race and prove nothing.
The cheater `replay` kept an old shard result with its old results, so a bidder refused them before looking at their proof. One remains weaker: the count of frames between siblings leaves out repeated watches.
