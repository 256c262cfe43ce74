# The storm: every feature and every fault in one run

## The problem

Most of our bugs lie where two features meet. The committed fault runs each took one or two features, on loopback, with disks that lose nothing. Networks and suspensions had only the simulator's oracle, and the simulator has no agent.

## The options

| option | why, or why not |
| --- | --- |
| More steps in `verify/market/mixed.py` | It closes rounds by hand between steps, so nothing races a close. Both wrong answers below need such a race |
| More schedules in `faults.py` | Its player is no agent, and has no loads that last, devices or registrar |
| A new run on the parts of both (chosen) | It takes the folders and comparisons of `verify/market`, and the ext4 disks and clocks of `verify/history` |

Links are cut by giving an operator's namespace a wrong hardware address for its peer. That is silent and can be one-way, and needs neither `netem` nor a firewall, which our kernel lacks.

A request without a clear answer may count or not, so the oracle gives a set of results. To keep those sets small, no price is used twice, about three carriers bid in an auction, and each folder's last list of sheets settles what was pending. Three auctions in four then have one possible result.

## What it found

| find | seen in | cause |
| --- | --- | --- |
| New terms were called saved, and the open auction was awarded on the old ones: $3,363.80 against a reserve of $2,500.55 | 4 of 11 storms on `aa7379d8`, all with two stages | [4201](bugs/4201-three-finds-about-loads.md) |
| A new device lacked one round's `load.*` events for good | 1 of those 11 | the same entry |
| `withdraw-all` just after the bidding stage had closed was called saved, and the offers stood | 1 storm, 4 auctions | the same entry |
| Two devices of one account outbid each other's appeals 60 times a second | 1 storm's logs; the others were not searched | [open](4000-when-a-sheet-came.md#the-client) |

It also showed that `agents.py` could fail by chance: it took all of a round's loads to be saved in the round before.

## What we got wrong

- **False alarms.** A folder lists another device's sheets as pending while it takes them back. A new folder gives an empty page of events while it reads the past. A standing bid can land under the next version of the rule, unless it has `If-Deployment`.
- **Carriers that followed `/v1/status` stopped bidding in an outage**, since it runs ahead by the clock. They now stay with a window until they are refused.
- **Twenty new folders of one party, started at once,** contested each other and made a run's end take many minutes. They are now read one at a time.
- **Overload without a limit.** With two clusters on one core, `admin succeed` ran out of its 120 s in two runs. In the one that we looked into, the motion was enacted once the cores were back. Overload now ends after 45 s.
- **One planted error was none.** Refusing a winner's last bid changes nothing if its earlier bid wins too, since the price is the second one's.

The storm is not in CI: it needs root, takes five to ten minutes, and its timing is not fixed by its seed.
