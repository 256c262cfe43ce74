# Auditing a live cluster

## The problem

An audit needs the log and each shard's record. Only an administrator could read the log, from the control nodes, and only a party could read records, from the gateways.
`bulkhead run` holds both kinds of key. Nobody in a real cluster does.

## The options

| for a party to get the log | against it |
| --- | --- |
| control nodes take parties' links | 640 more peers at the process that votes, which may be behind a firewall |
| the log comes to the gateway in its feed | The feed is ordered. The seals that fix a window would wait behind a megabyte of old blocks |
| workers keep the log too | A second copy on every worker's disk |
| **the gateway asks its control node on a link of its own** | A handshake for each megabyte |

| for an operator to get records | against it |
| --- | --- |
| it is admitted as a party | It takes a motion for each deployment, a quota, and a role in the rule |
| its control node relays them | A control node must see nothing that grows with the number of bids |
| **gateways welcome an operator's key as an auditor** | One more kind of caller, held to a party's limits and to public requests |

Both then use the same client and the same command. A control node answers its gateways 20 times a second in all, so auditors cannot keep it busy.

## Window by window

The checks of a folder ran over the whole record in memory. They now take one window at a time, and keep only the last head's link, the keys of persistent state, and the counts.
A folder and a live cluster go through the same code, and a test wants equal findings from a party, from an operator, and from the folder that the operator wrote.

One check did not carry over as it was. The postings of a round are compared with the log only if the log has listed them, which in a folder is true of every round but the last.
A follower reaches each window when it is the last, and could have skipped the check every time. It now keeps such a window until the next one, and checks it then.

## What is left

Every audit starts at the genesis, and it does not ask whether every window has its [voucher](234-proving-an-award.md) in the log.
