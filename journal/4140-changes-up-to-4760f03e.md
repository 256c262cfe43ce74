# The changes from 5a4d5fe7 to 4760f03e

This was the changelog of those releases, word for word. Its links are those of 4760f03e. [Today's](../CHANGELOG.md) has only the steps from 4760f03e on.

## Since 8ac24a05

The format is still 12. Operators [upgrade one at a time](docs/runbook.md#a-new-release), and the log then moves each rule to the new circuits by itself. Mends marked † need protocol 13, which begins once all seven have. There is then no way back.

### Upgrading

**Operators and registrars**

1. Upgrade `admin`, `audit` and `registrar` with the nodes. The old commands cannot follow protocol 13.
2. Delete `grace` from `operator.toml`, and `--grace` from calls of `configure`. The grace period could lose a saved bid, and is gone.
3. Once protocol 13 has begun, run `admin succeed` again for each rule that has a successor. That revokes any revoked key that has come back.

| what has changed | what to do |
| --- | --- |
| Before protocol 13, an application that would get a wrong number is refused | Accept it afterwards |
| A late administrator's `admin registrar` no longer fills the budget again | Add `--refill` if you mean that |
| `admin admit` refuses a name that another version of the rule has for another key | Use a new number |
| `admin schedule`, `circuits`, `admit` and `registrar` refuse what the open rounds' quotas do not fit | Repeat the command once those rounds have closed |
| What is left of a registrar's budget counts against a window's time and the workers' room | Lower it with `admin registrar` |
| `--revoke-from` spares the keys that administrators admitted† | Use `admin revoke` for those |
| A refounding's plan keeps more | All operators refound with one release, latecomers too |
| A refounding runs no agreed stage again. It stops a rule whose state cannot go on, and a cut raises the protocol to 13 | Upgrade first. Accept a stop with `refound sign --stop RULE` |
| While an operator that has missed a renewal of seeds is away, results wait until five have stored them† | Bring that operator back |
| A new load waits for every earlier version of its rule that has not ended | Keep an old version's rounds closing, or retire it |
| `bulkhead folder` refuses a worker on a machine with less than `memory_mib` | State what the machine has |
| A cold store's folder is not used while its mount is absent | To keep the store on the bare disk, delete `cold-store-mount` in each node's folder |
| Another Rust or other libraries give other circuits, so results pause when operators move to such a build | Build with the pinned Rust and `--locked`, or run `admin circuits` |

**Authors of rules.** A deployed rule keeps its meaning, and so its faults, until it has a successor. In sources:

| what has changed | what to do |
| --- | --- |
| Sums, differences and totals of products and quotients with places or units are [exact, and so wider](docs/language.md#fixed-point-numbers-and-units). A difference has a sign, and an output past 53 bits is a string | Where `check` refuses one, narrow it with `as`, or write `+\|` or `-\|` |
| `undone-state` refuses a release from secret state before an abort that would undo its charge | Move the release behind the last abort, or drop `abort if` |
| It also refuses a rule that changes state and then aborts on secret state | Output the answer, or charge after the abort |
| A value that only `1 operator` may read is kept on shares | Declassify it to `all` if it must be plaintext |
| The warning `wraps` covers all arithmetic, on parameters, state and constants too | Saturate, widen or cap where it points. The rule still compiles as it did |
| `capacity`, `market`, `budget`, `packages` and seven other examples saturate or cap for that reason, and so have new hashes | Compare a deployed one with the source that it was deployed from |
| `eval` and `test` refuse an auction whose lists hold over 2²⁶ values | Try fewer bids |

**Bidders.** Start an upgraded agent well before it must post, and again once the operators have upgraded. It reads its past rounds once. Until then postings and `/v1/awards` get 503. Awards that were missing come with new ids, and go to the webhook.

| what has changed | what to do |
| --- | --- |
| A reference that was awarded or cancelled is not posted again unasked | Add `?reaward=true` or `?revive=true`, or `--reaward` or `--revive` |
| `bidder post --round N` no longer implies `--repost`, and `post-file` asks about past dates and zeros | Add `--repost` or `--unusual` |
| A request refuses an option that it does not take, and a dry run is refused as the real request would be | Remove those, and give a dry run the real request's options |
| `posting_round` is null while a posting with inputs cannot be taken | Wait, or add a load |
| A load's terms cannot be changed by hand | Cancel the load first |
| A standing bid can be `hindered`, and a change to one can get 409 or 503 | Allow for those |
| A standing bid for trucks caps the wins within its limits | Raise a `wins_max` that was set low |
| An `Idempotency-Key` is known to all of a party's folders | Let no two use one key for different requests |
| `confirm` and `drop` answer the offers that `bidder offered` last showed | Run it in each round, or give `--round` |
| The awards' `from` and `to` refuse a time | Send a day in UTC |
| Ids of `/v1/results` name their cluster and rule. An older id may repeat rounds once | Send ids back unchanged |
| `account ... --deployment` no longer moves a folder that has been used | Use `bidder init` |
| A party that used `--keep-party` gets no further role if another party has its number, or that is below the registrar's first | Open a new account for both roles |
| An acceptance is bound to its rule's hash | If the folder ever used a rule that a refounding lost, accept the successor again |
| The tokens of a moved or restored folder are held | `POST /v1/tokens/NAME/resume` |
| A folder that was restored, copied or made anew answers 422 to an id of awards or events that it cannot vouch for | Start again from 0, and tell repeats by their keys |
| A plain http webhook goes only to a user of the machine that you trust, and needs `sock_diag` | If its receiver runs as another user, set the webhook again while it listens, or use https |
| A CSV file is refused for a wrong weekday, a stray quote, or a rival column or currency under any rule | Do as the message says |
| A load runs under one version of a rule at a time. While the old one runs, each new load takes one posting of its quota too | Upgrade all of a shipper's agents before one accepts a successor |
| `repost` does not cover a reference that is running again | Add `reaward` |
| A folder that has not read the postings of a lost round asks about every new reference, and counts that round's standing bids as won | Add `unrecorded` |
| After an acceptance, `/v1/results` first sends the old version's unread results | Follow one version with `?deployment=` |
| A bid behind a limit that an outage has stopped gets 503 | Send both again |
| `Client::has_signed` gives `None` where it cannot tell, and `bulkhead_language::warnings` takes the source | Adapt the calls |
| A file of bids is refused if it mostly repeats one for other auctions, or repeats a withdrawn bid | Add a column `round`, or `?revive=true` or `--revive` |
| A stage that a refounding has lost has no auctions, but may have had awards. Bidders on 8ac24a05 wait there | Look at `lost` in results, and at the outcome `lost` of `bidder results`. After `Error::Lost`, call `mark_lost` |
| `sends_from_round` is 0 after a device is removed† | Read `key_from_round` for the old value |
| A device on 8ac24a05 does not know a replaced recovery code, and after a removal its list of bids can be stale | Upgrade all of an account's devices first |
| `Client::replay` takes a version above 65,535 only under a key from `made_up_key`. `Error` has new variants | Let the client choose the versions of real parties |
| A phone keeps its rule until its owner accepts another | Hosts let phones open this release before they change `deployment` in `exchange.json` |

### Mended

- **Refounding.** Honest survivors keep every round whose last result a bidder has verified, wherever its shards were. A node syncs a final block before it acts on it. What is void is stored and told as void, and agents go on. A survivor that missed the last seeds stops only a rule with secret state. `refound report` saves the old log's evidence, and `verify --record` takes a record from before. Awards and bids of format 11 can be proved if their seeds remain. No published stage of a rule without state runs again†. If a record is lost, workers and bidders go on, and the agent [tells of it](docs/integration.md#lost-rounds). `refound finish` keeps the spares free, gathers records and vouchers from every folder, and takes in a disk that is mounted later.
- **Results.** Large records that were called damaged can be read. A party that borrows can withdraw its bids one by one, withdrawals have spare sheets†, and a full quota refuses no drop. A saved posting is listed although its poster's room has gone to another party†, and an outage of a shard that the next round adds moves the close†. A party without room can still withdraw all its bids at once. A party without sheets can still withdraw all bids of one input.
- **Awards.** Any folder of a party lists and tells all its awards, with their references, under every version of the rule. Lost and damaged files are noticed. An auction without a winner is no award. `verify` refuses a proof that has a key twice. A webhook skips nothing after its events were lost.
- **Loads.** Every folder, and `bidder`, knows which references were awarded or cancelled. Loads end when their shipper accepts a successor or is revoked, and take turns under short quotas†. A posting that a refounding or retirement drops has the event `posting.dropped`. A dry run changes nothing. All devices that have a load come to its one end, under any version of the rule. A load is held if another device has changed its posting, and takes no award of other freight. A load is held if an earlier version has lost a round in which it may have run, or ran it with other values.
- **Standing bids.** A second folder, a backup or a package no longer doubles a cap. A change reaches the open bids, or is refused. A standing bid bids as far as the quota allows, says what hinders it, and holds up no bid by hand.
- **Bids.** A bid waits for a listing that is under way. A rule that takes the name of one that a refounding lost gets nothing until you accept it, on the page or with `bidder HOME accept`. A named repeat is known on every folder and after a lost disk. An agent outlives a rotation during an outage. An idle agent contests no command of another device. Request names, withdrawn bids and standing bids' offers are recognised after a change of key.
- **The page and the phone** call an answer, a posting or a cancellation done only once it is saved. Trucks can be stated in an outage, and no later bid overtakes them. A phone works for all of its account's roles. The board makes and changes standing bids for trucks and packages. They, the agent and `bidder` go by the operators' time.
- **Accounts.** After a device is removed, the others can withdraw, bid, post and confirm in the open rounds†. `account HOME replace-code`, the page and the phone replace a recovery code†. `admin revoke` waits for no idle worker, and `renew` only ten seconds for a silent operator. A rule's versions share their numbers and revocations†. `bidder init` keeps an account's key. The registrar reads encoded mail. `audit --follow` goes on through a refounding, and exits once its key is rotated. No command leaves a core file. `admin succeed` works in batches, brings back roles that one version lacked, leaves no quota of 0, and refuses a retired successor. A late `admin admit` joins the others' motion. A sheet that a change of key has struck is called refused before the close.
- **Workers.** A spare takes over from a worker whose disk is full or hangs, and is not used up. An operator that was killed while a shard was added needs no person. Control nodes check that a round fits its window, in the very state in which a motion is enacted†. A full rule can be given more shards, and leases outlast that. A control node with a damaged snapshot takes a peer's if its cold store is away. A spare takes over on time although the dead worker's link ends late, and a worker on a new disk finds a peer's replaced worker.
- **Overload.** Workers that are short of cores go on saving sheets. Bidders on Linux do not dial beside a busy gateway's link, and put off repeats while operators are slow. A worker with 1,000 bidders computes at a lower priority. An idle bidder notices a power cut within 20 s, and a slow clock denies no outage. A short stall no longer makes large bidders hold timely sheets back. Bidders find a spare although five other gateways answer.
- **Cold stores.** An absent store is not taken for an emptied one, and stops no start. An error of a read is no loss, and what cannot be read is written again. Known losses outlast a restart, and a copy that lacks the newest records is filled. Stores and webhooks may have only TLS 1.2.
- **Rules.** `scorecard`, `rate_index` and `hhi_score` do what their comments say. A wrapped remark no longer describes the next field. `guessing_game` seals its first guess.

## From 5a4d5fe7 to 8ac24a05

### Upgrading

**Operators**

1. The format is now 12. [Carry your cluster over](docs/runbook.md#from-format-11) with `bulkhead refound`. Its old awards and bids can be read, but not proved. Every rule has a new hash when it is compiled anew.
2. [Make a root key](docs/runbook.md#getting-a-root-key), and keep it offline. Without one you cannot rotate a stolen key by yourself.
3. [Alert](docs/runbook.md#alerts) on `bulkhead_shards_without_quorum` and `bulkhead_awaits_administrator`.
4. Check your scripts and quotas against this table.

| what has changed | what to do |
| --- | --- |
| `status` and `/ready` fail while the log cannot move, and `status` exits with 1 while a rule's rounds are stopped | Start the workers before you wait for `status`, or wait for the control node's `/ready` |
| `configure` prints a `folder` command for each node, before those that start them | Skip those lines if your script makes the folders itself |
| A node also exits with 3 once its key is retired | Do not restart it with that key |
| Bids take more disk, postings take half of a rule's capacity in auctions, and each party has up to 32 more sheets for withdrawals | If `admin deploy`, `admit` or `limit` says that quotas do not fit, lower them or raise `--memory` and `--disk` |
| `admin` leaves more time to spare in a round. Where time is short, default quotas are lower, by about half for a carrier under `market` at 60 ms | If quotas or a period are refused, lower `--bids` or lengthen `--period` |
| `admin list` and `admin approve` refuse what could make a round overrun its window. Default quotas leave time for 2,000 listed auctions | Lower `--bids` first |
| Past 1,024 parties of a role, newcomers borrow from a pool. Earlier default quotas are then halved once, and their postings cut to a sixth | Add `--borrow no` to make `--bids` and the like a hard limit |

**Authors of rules**

- `match` is a reserved word. Rename a variable, field or function of that name.
- `2027-10-15` is a date. Write `2027 - 10 - 15` for the difference.

**Bidders**

Once the operators have carried the cluster over, run `bulkhead refound bidder FOLDER`. If you have programs of your own:

| what has changed | what to do |
| --- | --- |
| The agent writes an integer beyond 2⁵³ − 1 as a string | Read such fields with `int()` or `BigInt()`, and generate a typed client anew |
| An unknown CSV column is named in the answer's `notes`, and refused only if it could change a bid | Check `notes` if you relied on the refusal |
| `demo --serve` shows `freight`, whose first auctions are in round 1 | Add `--rule examples/lane.bh` for the old rule. Shippers now post its auctions too |
| A history, and the client library's `Event`, have the new events `held` and `released` | Add them where you match on all events |
| A history's `moved` has no `shard`, and `Event::CloseMoved` names a window. `Focus::shards` and `Published::shards` are gone | Drop the shard. Ask `Client::sharding` for a round's shards |
| The client library has `Error::Refounded` | Handle it |

### For shippers and carriers

- The agent's page is a [load board](docs/board.md), with searches, standing bids and a list of awards. [Colleagues](docs/bidding.md#colleagues-and-phones) can have tokens of their own.
- Shippers [post their own auctions](docs/api.md#posting-loads), with secret terms. A [load](docs/loads.md) runs again until it is awarded, expires or is cancelled.
- A rule can ask its winner to [confirm or drop a load](docs/board.md#confirming-and-dropping), and a backup may step in.
- A carrier with [only a browser](docs/phone.md) can join, bid, confirm and read awards, on a static page that no operator hosts.
- [Accounts](docs/accounts.md) have a profile, several roles, devices and a recovery code. A registrar admits them. The page and the API show yours, change its contact and remove devices.
- You can [prove an award or a bid](docs/bidding.md#proving-an-award-or-a-bid), [audit a running exchange](docs/bidding.md#auditing-the-exchange), [follow only some auctions](docs/api.md#following-some-auctions) and get [webhooks](docs/integration.md).
- [CSV files](docs/csv.md) are read as spreadsheets save them. One that shows itself to be for another round is refused.
- A [named request](docs/api.md#sending) can be repeated at no cost, and withdrawals have a quota of their own.
- Results come sooner, since other work waits for them. So posted auctions are listed up to 5 s later. Your first question after a bid may wait up to 250 ms.
- An outage moves the close for every auction of the round.
- Under overload, heavy senders hold bids back. A held bid reaches your disk at its turn, at a flush, or at once if its request has a name.

### For authors of rules

- New values: [enums, strings and dates](docs/language.md#enums-strings-and-dates), [amounts with units](docs/language.md#fixed-point-numbers-and-units), and [lists and tables with a bound](docs/language.md#lists-with-a-bound).
- New rules: [`posted by`](docs/language.md#posting), [groups of auctions](docs/language.md#groups-of-auctions) with stages and state, and ranks and joins by [secret keys](docs/language.md#secret-keys). See the new [examples](examples/README.md).
- A rule can have [imports](docs/language.md#imports), [doc comments](docs/language.md#doc-comments), and comments of any length.
- `explain` says what each secret bit costs. It takes auctions to be as uneven as a freight market's, so its forecasts for loops are up to ten times as long.
- Minima, searches, sorts and rules that allot in passes are quicker on slow networks. Searches take more work beforehand.
- `run` takes `--posted`, `load` takes `--workload`, and both take `--choose-versions` and `--follow`. Their reports have `player_lag_ms`.

### For operators

- You can [upgrade one by one](docs/runbook.md#a-new-release) with no pause, [rotate a key](docs/runbook.md#rotating-a-key), [replace an operator](docs/runbook.md#replacing-an-operator), and go on [after three or four lost disks](docs/runbook.md#after-three-or-four-lost-disks).
- You can [add workers to a running rule](docs/runbook.md#adding-workers-to-a-rule), keep [a spare](docs/runbook.md#a-spare), and carry the parties over to [a new version of a rule](docs/runbook.md#a-new-version-of-a-rule).
- Control nodes and `admin` start from a snapshot. [Old records](docs/runbook.md#old-records) can move to a folder or an S3 bucket.
- `admin admit --file` reads a CSV file, and `admin pending` lists what awaits approval.
- A [package](docs/install.md) comes with a checksum, alert rules and a dashboard.
- A party sends to one shard, and a rule's groups spread over all of them. Bidders back off from busy operators, and a full gateway refuses a newcomer.
- Links with only short frames stay on TCP until they lose packets. Shares use jumbo frames where the path has them.
- Workers take WebSocket on their usual port. To serve phones, [run a proxy](docs/phone.md#for-an-operator) for it.
- The operators' proofs of their triples take half the time on processors that have AVX2 but not AVX-512.
- While a window is being cleared, a silent worker's shards move only after six times `worker_lost_ms`.

### Security

- A recipient's program no longer gets the operands of an output that it may read. A rule that let it now does that work among the operators.
- One operator can no longer keep a cluster from being founded: five administrators run `bulkhead found`.
- Other parties can no longer make a bidder pay for a whole record with each page of its old results.

### Mended

- Overload no longer stops the exchange, though it [can still move a close](../README.md#known-issues).
- Admitting many parties no longer shrinks the quotas of those who trade.
- Two agents of one party no longer use up its quota by drawing on it at the same moment.
- Two readers of an old window no longer get each other's auctions.
- Links are made over any round trip, and outlast a peer that is slow to read. An audit gets a long record over a slow line.
- `up` and `demo --serve` end with the nodes' reason if too many refuse to start.
- `cargo install --git` works without `--locked`.

## Up to 5a4d5fe7

A cluster from before 5a4d5fe7 cannot be upgraded: start a new one. Every rule has a new hash. If you bring files or scripts along:

- Set `disk_mib` in each operator's file, and remove `grace = true`, which an earlier `configure` wrote. Dear rules, such as `netting`, have smaller default quotas.
- Let [UDP as well as TCP](docs/runbook.md#the-network) pass between machines.
- Run `bulkhead folder` before you start a node by hand. Its `--replaces` takes only a number, and `admin` has no `--again`.
- Give `bidder bid`, `withdraw` and `upload` a `--round`. Programs reach the agent at `agent.sock`, and `agent.url` is gone.

The journal has [every change of those releases](journal/1221-changes-up-to-5a4d5fe7.md).
