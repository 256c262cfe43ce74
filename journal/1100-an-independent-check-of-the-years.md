# An independent check of the procedures for years

Rotation, replacement, refounding, `found`, `admin shards`, spares, accounts and the control node's cold store were written side by side.
This check took the runbook's steps in combination, on seven real operators on one busy machine.

It found no wrong result, no lost bid and no leak. It found three lasting stops, which are mended.

## Method
The rule was `budget`, which has secret state and private outputs, with five orders in two shards. Checkpoints came every two rounds, `keep_rounds` was 0,
and old seeds lasted 5 s. A buyer and three carriers, one with an account, bid through each step, with the founders' cluster file.
Bidding was held for some steps that stop rounds. Every command and answer was recorded. Each party's winner, price and balance were held against a model of the rule on the saved bids.

| promise | what was held against it | outcome |
| --- | --- | --- |
| P2, P6, P134, P149 | the rounds' results, and old rounds, proofs and audits after the changes | held |
| P114 | the results that format 11 gave, after a rotation, a replacement and a disaster | held, once the converter was mended |
| P122, P145 | disasters with open bids and at a close, up to three in a row | held, but for stop 1 |
| P144 | an operator that finishes late | stop 2 |
| P124 | a founding without one operator, which joins after a rotation | held |
| P127, P130 | a recovered account, with a disaster before the next close | held |
| P133 | a leaver that rotates over and over during its replacement | held: its fourth rotation was refused |
| P135, P136 | thieves and leavers that run on, take a worker's seat, audit, and report in a disaster | The two thieves that we looked into had no book of a later round and could not audit. The one whose seeds we read had no later ones. The reports were left out. A thief's or leaver's node that no peer reaches does not stop |
| P138 | bidders and paused agents that miss five changes, and an operator that misses six | stop 3 |
| P111, P139, P147 | newcomers and new disks behind cold stores, lost stores, and a spare across a rotation | held |

Not checked: upgrades between builds that differ (P117 to P120), rounds by the clock, postings, S3, masks (P123), kills within the refounding's commands, and what a thief could compute with two cheaters.
Our attempts to damage a snapshot were never logged as damage, so they show nothing.

## The stops
1. **No plan with a cluster file from before a change of keys.** `admin replace` rewrites no file, and the only new one may be on a lost disk. After `report` no node starts,
   so `roster update` has nobody to ask. A plan now follows the histories in the reports, as `roster update` would. Refusing to report on an old file was the other option. It would not help an operator without a disk.
2. **No late `finish` once the successor had rotated a key** and the file had been updated. `finish` now follows the keys from the founders'. The hash that the administrator gives
   covers them. `plan` and `sign` still start from the file, since five retired keys could otherwise make up a log.
3. **An operator that was away while all six other keys changed stayed cut off**, until its administrator ran `roster update`. Only bidders asked strangers for the history. A control node now does so every 20 s while it
   hears at most two peers. If all six addresses have changed too, or its disk is new, it still needs a new file.

The tests are `a_refounding_takes_a_cluster_file_from_before_or_after_its_time` and `an_operator_that_was_away_while_all_the_other_keys_changed_rejoins`.

## Two changed tests
- **The drill's cold store** keeps every earlier assertion and kill, and adds the control node and an untrusted certificate. It now speaks HTTPS, so it no longer tries an `http://` endpoint.
- **The lab's odd seeds** draw the same scenarios and make the same checks. Even seeds and operator 0 still go without a store. Half the odd seeds have a checkpoint only
  every 32 rounds, so their control nodes seldom move a block.

## Every run
Build A lacks "Refound a cluster whose keys have been replaced", B has it, C also has "Let a retired node's log run on for a moment", and D has these mends. Rounds run between the steps. The numbers are mostly operators.

| step | is |
| --- | --- |
| `disaster`, `closing`, `moved`, `away` | these lose their disks: with open bids, at a close, with a new address, or with the first one only absent |
| `old`, `old11` | read and prove old rounds, and audit; read format 11's |
| `clean` | wait for `roster status` |
| `spread`, `handout`, `tell`, `stale` | update the operators' files, the bidders' too, only those, or none |
| `steal`, `peek`, `ghost` | run a copy of an operator, look into it, or run a leaver's backup |
| `wipe`, `burn`, `lose`, `cut`, `churn` | a new disk, with a new store too, a lost worker, a power cut, random kills and pauses |

| build | steps | outcome |
| --- | --- | --- |
| A | rotate:1 old | 7 rounds right |
| A | replace:0 kill:1,2 old up:1,2 clean replace:3 clean replace:5 clean old restart wipe:6 old | 41 rounds right |
| A | shards:3 shards:1 disaster:0,2,4,6 old recover disaster:1,3,5 rejoin old shards:4 closing:0,1,2 old rotate:2 replace:2 old clean wipe:4 old | Refused, with the reason: `admin shards` needs memory that the deployment had taken |
| A | spare:2 rotate:2 kill:0,1 lose:2,0 up:0,1,2 steal:4,1 rotate:4 kill:0,1 up:0,1 clean old | Bids stayed `pending`: the spare was no gateway. The runbook now says so |
| A | found rotate:1 up:6 kill:5,6 rotate:2 rotate:3 rotate:4 rotate:0 rotate:1 up:5,6 old | Our error: `found` waits for the other administrators, and we ran them in turn |
| B | shards:3 shards:1 disaster:0,2,4,6 old recover disaster:1,3,5 rejoin old shards:4 closing:0,1,2 old rotate:2 replace:2 old clean wipe:4 old | `admin shards` was refused for the disk |
| B | spare:2 rotate:2 kill:0,1 lose:2,0 up:0,1,2 steal:4,1 rotate:4 kill:0,1 up:0,1 clean old | 27 rounds right |
| B | found rotate:1 up:6 kill:6 rotate:2 rotate:3 rotate:4 rotate:0 rotate:1 rotate:5 up:6 spread old | Operator 5 was up and had not run `found`, so it had exited with 3. The runbook now says so. Rotations passed with two down, by `vouch` |
| B | rotate:1 replace:2 disaster:0,1,3,4 old rotate:5,0 disaster:2,5,6 clean replace:0,0 disaster:0,1,2 old clean | 31 rounds right |
| B | eleven rotate:1 replace:2 clean old11 old disaster:0,1,3 old11 old | `refound bidder` could not read format 11. Found and mended elsewhere at the same time |
| B | vouching:1 away:6,0,1,2 rotate:1 spread finish:6 up:6 old | Our error: the absent operator ran `plan` |
| B | shards:3 shards:1 disaster:0,2,4,6 old recover disaster:1,3,5 rejoin old shards:4 closing:0,1,2 old rotate:2 replace:2 old clean wipe:4 old | 50 rounds right |
| B | eleven rotate:1 replace:2 clean old11 old disaster:0,1,3 old11 old | 28 rounds right, with the bidders' old journals removed, which could not be converted |
| B | kill:6 rotate:1 up:6 clean kill:5,6 replace:2,0 boot:2 up:2,5,6 clean replace:3,0 cut up:0,1,2,3,4,5,6 rotate:4,0 cut up:0,1,2,3,4,5,6 old | `admin replace` did not end with two others down. The runbook now says so |
| B | replace:2 handout spare:2 kill:0,1 lose:2,0 | Bids stayed `pending`: we did not know how a bidder takes a new file. The runbook now says how |
| B | replace:2 handout moved:2,3,4 kill:0,1 | The same |
| B | replace:2 handout spare:2 tell kill:0,1 lose:2,0 up:0,1,2 moved:2,3,4 kill:0,1 | 12 rounds right |
| B | vouching:1 away:6,0,1,2 rotate:1 spread finish:6 up:6 old | Our error: we vouched for one operator at a time |
| B | found rotate:1 up:6 kill:6 rotate:2 rotate:3 rotate:4 rotate:0 rotate:1 rotate:5 up:6 old | **Stop 3** |
| A | backup:6 steal:6,1 lie:1 rotate:6 peek:thief6,6 clean lie:2,forge,spoil-seeds peek:thief6,6 old kill:1,2 up:1,2 steal:0,1 rotate:0 peek:thief0,0 | 29 rounds right |
| B | nobuyer idle backup:1 rotate:1 restore:1 replace:2 disaster:0,3,4,5 wake rotate:3 burn:1 burn:2 burn:6 wake wake latebuyer old | 22 rounds right |
| C | vouching:1 away:6,0,1,2 rotate:1 spread finish:6 up:6 old | **Stop 2** |
| C | kill:5,6 replace:2,0 boot:2 up:2,5,6 clean replace:3,0 cut up:0,1,2,3,4,5,6 rotate:4,0 cut up:0,1,2,3,4,5,6 old | `admin replace` again did not end with two others down |
| C | churn:1,45 rotate:1 rotate:2 replace:3 rotate:4 shards:3 rotate:3 renew rotate:1 clean old | 13 rounds right |
| C | rotate:1 disaster:0,3,5 kill:6 rotate:0 rotate:1 rotate:2 rotate:3 rotate:4 rotate:5 spread up:6 old | 21 rounds right |
| C | kill:5,6 replace:2,3 up:2,5,6 clean replace:3,0 cut up:0,1,2,3,4,5,6 rotate:4,0 cut up:0,1,2,3,4,5,6 old | 14 rounds right |
| C | backup:2 replace:2,2 kill:leaver1 ghost:2 old steal:4 rotate:4 disaster:2,4,5,6 clean old | 18 rounds right |
| C | replace:2 rotate:1 stale disaster:2,4,5,6 old | **Stop 1** |
| C | agent rotate:1 replace:2 kill:0,3 up:0,3 awards moved:0,4,5 kill:0,3 up:0,3 rotate:4 shards:3 awards | Our error: awards are listed newest first. They were right |
| C | agent pause:carrier-1,carrier-100000 rotate:1 replace:2 rotate:3 rotate:4 rotate:5 resume:carrier-1,carrier-100000 awards closing:0,1,2,3 awards | The same |
| C | agent rotate:1 replace:2 disaster:0,4,5 kill:0,3 up:0,3 rotate:4 shards:3 awards | 18 rounds right |
| C | agent pause:carrier-1,carrier-100000 rotate:1 replace:2 rotate:3 rotate:4 rotate:5 resume:carrier-1,carrier-100000 awards closing:0,1,2,3 awards | 11 rounds right |
| A | lie:5,lie,replay replace:0 lie:6,forge,mute-leader kill:6 up:6 rotate:3 kill:5 up:5 disaster:1,2,3 lie:5,false-extracts,spoil-seeds lie:6,lie,two-faced old | Right until the disaster, which this build cannot take after a change of keys |
| D | replace:2 rotate:1 stale disaster:2,4,5,6 kill:0,3 | 8 rounds right |
| D | vouching:1 away:6,0,1,2 vouching:0 rotate:3 spread finish:6 up:6 kill:0,1 | 7 rounds right |
| D | kill:6 rotate:0 rotate:1 rotate:2 rotate:3 rotate:4 rotate:5 up:6 kill:0,1 | 17 rounds right |
| D | lie:5,lie,replay replace:0 rotate:3 kill:5 up:5 disaster:1,2,3 lie:5,false-extracts,spoil-seeds lie:6,lie,two-faced old | 9 rounds right |
| D | eleven rotate:1 disaster:0,1,3 old11 | 8 rounds right |
