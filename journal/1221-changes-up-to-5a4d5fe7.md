# The changes up to 5a4d5fe7

This was the changelog of the releases up to 5a4d5fe7, word for word. [Today's](../CHANGELOG.md) keeps only what users must do.

## Since bcf2bd5: mends only

The numbers are those of the findings. The journal has an entry for each, numbered 300 higher.

### Upgrading
- The format is now 11, and running clusters cannot be upgraded. Start a new cluster. Format 8 belongs to work that was set aside.
- Compiled programs have version 18, and every rule has a new hash.
- `grace` is now `false` unless an operator's file says otherwise. Files that an earlier `configure` wrote say `true`.
- Set `disk_mib` in each operator's file to the disk that a worker has for unfinished rounds. The default is 4 TiB. Dear rules, such as `netting`, have smaller default quotas.

### Mended
- 34: what a failed sync left in the kernel's cache was believed at the next start, and a reboot then lost bids that were saved later.
- 35: a node whose disk had failed to mount made a new folder and retired the good one. No node makes a folder now: if you start nodes by hand, run `bulkhead folder` first.
- 35: workers on empty disks no longer vouch for each other when more than two of a worker's peers have lost theirs.
- 36: a node on a restored disk could lose a saved bid or fork the log, since it trusted that disk after 5 s. By default it no longer does. Kills, and power cuts after which all operators return, still need nobody. A node that reboots while two operators are away waits for one of them, or for `bulkhead vouch`.
- 37: the empty places of `smallest` hold zeros. They held other bids, which could leak, change a winner or stop a round after `admin circuits`. It costs one exchange.
- 38: a worker's `/ready` is true only once it serves every shard that it has been given, and so has its records back. It used to be true just after every start.
- 39: a worker says that it serves a shard only once it has stored every published window, the latest and those without bids too.
- 40: a kill while a worker removed a window's sheets could lose that window's results, and stop the rule.
- 41: `bulkhead bidder` could put a bid into the round after the one that its user meant. `bid`, `withdraw` and `upload` now need `--round`, or an earlier `auctions`.
- 42: a motion that was declined can no longer be enacted later. An approval ends when its control node restarts, or 100 rounds after its administrator stopped waiting.
- 43: `admin` says "declined" only when that is final. An operator that only withholds its own approval says "not approved by".
- 44: `admin` succeeds only if the log shows the change. A schedule or a limit can be set again with the same command, so `--again` is gone. `status` names a motion by its hash.
- 45: a sheet that a cheater hid could outrank a saved amendment from a bidder that had lost its folder. Versions no longer follow the clock: each process reserves a range at five operators.
- 46: a damaged journal was cut short without a word. Now a worker keeps it aside and rebuilds, and any other process stops and names it.
- 47: `distance` is exact, and unsigned. `key_reaching` refuses signed amounts.
- 48: `if c { a } else { b } - 10` at the start of a statement is refused. It gave -10.
- 49: `-|`, `+|` and `*|` saturate on bare literals too.
- 50: records whose fields stand in more than one order cannot be ordered. Compare a tuple.
- 51: a party that has its identity key reads all its private results at any time, without its folder and after the seeds are erased.
- 52: an agent that lost its folder, or was killed before its first result, left rounds out of its results. It now fetches any earlier round that is asked for.
- 53: the page took the next agent's token and went on showing the last agent's party, rule and auctions. It now loads itself anew.
- 54: two cheating operators can no longer deny an outage by giving false clocks while two honest operators are still starting.
- 55: two cheaters and an operator that was behind could bring an old close back to a bidder that knew the new one.
- 56: a constant that is a function cannot take a library function's name, and the end of a long comment cannot look like code.
- 57: no quick fix changes a name in a label or among an output's recipients.
- 58: seeds are erased an hour after their own last use, also while a slower rule needs older ones. A new disk, a restart or an absence no longer puts that off.
- 59: a party's identity key and the public record no longer open its bids. Results hold no wrapped pad keys.
- 60: another user could take the port of an agent that had been killed, and was sent a program's next bid. `agent.url` and `agent.header` are gone, and programs use `agent.sock`.
- 61: a bid that is made after the close no longer counts, whatever two operators do. A receipt now takes one more message between operators, so a bid must arrive that much earlier.
- 62: a revoked key can no longer bid on in the open rounds through a cheating operator's book.
- 63: one cheating operator could fill every control node's disk. Leaders now have an allowance for entries that honest operators have not asked for: 30 MB a day for two cheaters.
- 64: two cheating operators could keep the log running faster than a restarted operator could follow.
- 65: two cheating operators could make so many blocks final at once that no administrator could read the log again.
- 66: a shard gets its fifth seal although a long book is needed, and operators have restarted since the first seals.
- 67: a bid that names a recipient no longer costs a worker a bitmap of the shard's auctions, and the default capacity pays for each such recipient. A rule whose bids name recipients gets a smaller default capacity.
- 68: a link that waits for a shard's persistent state is ended if anything follows its greeting, so a cheating operator cannot fill a worker's memory with such links.
- 69 to 73: a window's head certifies the size of its records. So a cheater can no longer make a worker or an auditor wait long for a record, or hold a larger one, and a large record that only two have is fetched.
- 74: bidders within their quotas could fill a worker's disk with scratch files. Operators state `disk_mib`, and the capacity is cut down to what `--disk` pays for.
- 75: a worker offers the records of a shard that has moved to the new owner, so all operators may drain their workers at once.
- 76: a shard's journals are handed to its new worker in pieces, however long they are and however slow the link is.
- 77: after a power cut just as a rule is deployed, every operator serves it.
- 78: a control node on an empty disk learns a result from its own worker's record, if no peer has published it.
- 79: a worker took another cluster's folder for its own. A folder now names its cluster, its owner and its format.
- 80: a close no longer moves for ever if the log takes longer than a least time for each entry.
- 81, 82: one reading of a stored record answers all who wait for it, and askers take turns.
- 83: one cheater could fill a bidder's disk with long receipts, or keep it busy with many.
- 84: two cheaters could make an agent, or `bidder results`, wait for ever for a stage that the rule does not have.
- 85: a sheet that was lost on its way was not sent again while operators kept objecting to an earlier one.
- 86: one cheater could hold up a process's first bid for 10 s or more with forged sheets.
- 87: an outage of the log at a close no longer lets a cheating operator make workers keep more and more sheets.
- 88: power cuts during one clearing are no longer taken for crashes, after which workers rested for up to 10 minutes.
- 89: a path that passes QUIC's handshake, but not its data, is left for TCP. A QUIC link that stalls for 5 s ends.
- 90: a peer pays for every repair that it makes a link try.
- 91: the budget for time covers every exchange, work that is too large to run side by side, and what recipients compute. On a very slow network, a search may need a longer `--auction-time`.
- 92: no long name or list of recipients makes `check` run out of memory. A name has at most 128 characters. A program may have 64 inputs.
- 93: `fmt` leaves a file alone if `check` would refuse the formatted one.
- 94, in part: a stranger's unfinished handshake holds 4 KiB, and not 64.
- 94: the capacity bounds the auctions that are listed ahead. `admin list` refuses more, and gives the figure.
- 95: `/ready` and `status` no longer call a node ready whose disk hangs, or that hears no quorum. `status --json` has a new key, `hindrance`.
- 96, in part: a peer that kept asking for old blocks could take most of a control node's time. It now gets an eighth.
- 97: rounds that catch up after an outage or a backlog close half a period apart, and not 15 s. Catching up takes longer.
- 98: `bulkhead bidder DIR audit` fetches a running deployment's public record and checks it. No party could do that.
- 99: a worker refuses a snapshot of the ledger with counts that no log leads to.
- 100: `key_reaching` on few bids takes far less memory.
- 102: a bidder's sheets and receipts were destroyed after 1,000 rounds. They are now kept for good, as the guide says.
- 103: `bidder.toml`, the files that `configure` writes, and the names of new folders were not synced, so a power cut could take a key or a whole folder with it.
- 104: a worker stops with an error, and does not panic, if its control node gives it the wrong seeds.
- 105: a cheater can no longer make a bidder keep a long answer for every shard.
- 107: an outage moves a close that the administrators have put off, even if earlier outages had used up the shard's overtime.
- 108: the capacity bounds the outputs that go to every sender in every auction.
- 109: while a replaced worker still ran, two cheaters could make a bidder's older bid outrank its saved amendment.
- 110: a disk that its witness had shown to be old still got the grace period or a `vouch`, and its worker counted as whole for others.
- 111: a worker gave up the readable sheets of a damaged journal with the rest.
- 112: an administrator whose control node is behind is no longer told that an undone change is in force. Every `admin` command but `close` now needs five operators up.
- 113: a comment that goes beyond column 80 is ASCII there, and stands only before an item or a statement.
- 114: records are not ordered by fields that were written in another order before `..`.
- 115: an old worker whose disk hangs no longer keeps the new owner of its shard from fetching the records elsewhere.
- 116: a saved amendment did not stand if a later process of the party had bid from another folder. A process now reserves anew when it hears of another's reservation, and for each window. If it has signed without hearing of it, the bid is reported as `contested`, and not as saved. Workers keep their grants on disk, recover them from their peers and hand them to a sibling. A restarted process checks the bids that it finds unsettled in the same way. A worker whose journal of grants is damaged or old now rebuilds its shard.
- 117: beside a cheater's true entries, voters refused the blocks of a leader that had restarted, and an entry could wait most of a minute.
- 118: a cheater that answered first could hold a node that was catching up to one block in each round trip.
- 119: a timely bid could be refused as late if the operators' links lost messages for a moment, or if another party flooded them.
- 121: with two cheaters, an operator that was down or cut off when a window was closed by hand could let a late bid in. Receipts in such windows take two more hops. `admin close` now prints `closed`, or with `--round`, `asked to close`.
- 122: a private output from before its recipient's admission was lost once that round's seeds were erased. It can now be read at any time. No output is unreadable any more, so `readable_results` and the `error` of a result are gone.
- 123: a folder that was made with `--replaces any` and never used could retire the good one after a failed mount. `bulkhead folder --replaces` now takes only a number.
- 124: four disks that were restored and rebooted could outvote a fifth that was away, and so lose a saved bid or fork the log. Six operators that are back from a power cut now wait for the seventh, or for `bulkhead vouch`.
- 125: a worker whose witness had refuted its disk could still hand a shard to a sibling, which then lost a saved bid.
- 126: a worker checks its stored records in turn, so that their copies cannot rot one by one unnoticed.
- 127: a worker's `/ready` is false while its control node hears no quorum.
- 128: a loop may not turn a bare literal into one of another type. For a count that falls below zero, write `let mut count: i32 = 0;`.
- 129: no long comment stands before the expression `committee.tolerating`.
- 130: no recipient is sent a bid that a filter has dropped, and no state keeps one. A recipient is left only arithmetic on single values, and the committee does the rest.
- 131: a worker reads only the piece of a record that it is asked for. An auditor never got a record of over 1.1 GiB.
- 132: on a slow link, repeated requests no longer keep a long record from arriving.
- 133: a bidder's folder that was there before `init` kept its mode, so other users could read or replace its settings.
- 134: a process that had just started could be told an old close, by two cheaters and one operator that was behind.
- 135: whoever had held an agent's port could leave code in the browser that got the next agent's token. The page is now at a new loopback address at each start.
- 136, in part: a dead agent's page, if reloaded, was that of whoever had taken its port. `bulkhead agent` now prints the address of a page in the bidder's folder.
- 137: with an announcement that a worker had signed but that never reached the log, two cheaters could keep every bid of a shard from being made or saved.
- 138: bids that reached every operator in time were refused if the links between operators failed briefly at the close, or in one direction.
- 139: two cheaters could deny an outage that three operators had seen, if their clocks differed by over a second.
- 140: after a long outage, one cheater could keep a later round's close from moving.
- 141: a shard gets a long carry although many ask for it at once, or its source must first read a long record.
- 142: a cheater could make a control node that was catching up hold all the missing log in memory.
- 143: a separate administrator reports a change only once five operators have it. Before, another could still be told the opposite afterwards.
- 144: a late message from a process whose disk was replaced could keep the first ceremony from ever ending.
- 145: one operator that cheated or was gone could stop the renewal of seeds. After ten minutes, any five now renew them.
- 146: operators approve no motion with which the shards of several deployments could take more than one worker has.
- 147: a shard moves only to a worker that has the memory and the disk for it.
- 148: the capacity bounds the keys that have persistent state.
- 149: a cheating operator can make only 16 of a bidder's QUIC connections linger.
- 150: a worker gets a shard only for each 320 MiB of its memory, since even a small batch can take 75 MiB.
- 151: a worker whose disk refuses a scratch file stops, and no longer fills its memory.
- 152: a worker's budgets now pay for what two cheaters' QUIC connections can hold. It has QUIC for one shard for each 2 GiB, and one of under 2 GiB keeps its links with other operators on TCP.
- 153: after a restart that followed many views without a block, the log could wait a minute for each view.
- 154: a worker stops with an error, and no longer panics, if its control node gives it a ledger that lacks its key.
- 155: a node that was started a second time, on another folder, removed the running one's witness before it stopped.
- 156: a QUIC peer that granted no stream could make its datagrams pile up.
- 157: one bidder's questions about old rounds no longer make another pay for a whole record with each page of its results.
- 158: the mend of 131 let a worker stop if a record was asked for in two ways at once.
- 159: where two processes went on from a version that a caller gave, an amendment was called saved and did not stand. It is now contested.
- 160: two cheaters could have a lone bidder's bid reported as contested, with a range that no honest worker had granted.
- 161: a worker gets no folder on a disk that has less than `disk_mib` free, so state yours first. Trials do without, by `check_disk = false`.
- 162: one operator could make a deployment tiny by claiming a small disk or memory. Where operators differ, `admin deploy` now asks for `--disk` or `--memory`.
- 163: operators counted on the room that a pending motion would free, though it might never be enacted.
- 165: seeds were never renewed if the control nodes restarted more often than `epoch_s`.
- 166: a shard's stored records reach its new worker over a slow link too.
- 167: links leave QUIC on a path that limits the rate of UDP, once TCP has proved far faster.
- 168: after a control node's disk had hung, it answered no party's audit for fifteen times as long.
- 170: a backup that was taken on another machine, and restored on the first without a reboot, passed for current. That could lose a saved bid.
- 173: with two processes of one party, a version could jump above every range, and a withdrawal that was later reported as saved did not count.
- 174: a party gets an auction's later stages even if it bid only in the first, and a winner that comes from persistent state is told. An agent with `--all` archives results as `all-results-*.json`.
- 175: `bidder sheets` and the agent show a round's sheets after its results have been read, and a sheet that was pending then gets its verdict.
- 176: an agent or `bidder sheets` on an old folder, or beside a second process, listed a withdrawn bid as saved. They now ask the operators first, and the agent answers 503 if it must and cannot.
- 177: `bid`, `withdraw`, `upload`, `check --json`, `status` and `evidence` could exit with 0 after a failure, if their output was no longer read.
- 178: an agent signs requests for the same slot in the order in which they came. A bid that waited for the operators could outrank its own later withdrawal.
- 179: for a rule with stages, `bidder auctions` gives the close of the stage that ends next, and names it. It gave the last stage's.
- 180 and 182: nobody could bid through a rush, and no close moved, if disks hung or if the workers that were up could grant no common range of versions. Both now count as outages.
- 183: `admin schedule` asks for `--round` if the same time is already set for another round. It used to report success and change nothing.
- 184: a worker that fewer than four other operators' workers have answered for 10 s is not ready, and does not say that it serves the shard.
- 185: a control node checks its old results and its log in turn, and fetches damaged results again. Several could stop at once when a peer replaced its disk.
- 186: an agent no longer archives a bid as `unknown` because operators were away for 20 s.
- 188: a worker's checks of its records miss none while rounds close.
- 189: a peer that kept asking for the same sheets could take much of a worker's intake. Sheets that it has been sent before now get an eighth of the pace.
- 191: in a file of auctions that has rounds and no numbers, each round's auctions count from 0.
- 192: a cheater that sent long answers for all shards at once could have a bidder hold them all decoded.
- 193: a loop may not give a bare `None` a literal that is no `u32`. Write the variable's type.
- 194: `bulkhead folder --replaces` makes a worker's folder count as an old disk, as it says. With `grace = true`, backups that were admitted so could lose a saved bid.
- 195: a control node on a new disk leaves each shard with the worker that serves it. It could give one to a worker that was gone, or had no room.
- 196: a loop goes over to narrow gates in the middle of a long turn, which could pass `--auction-time`. On a slow link, a rule with a loop has a higher bound.
- 197: very wide bids no longer take a worker past `memory_mib`. A rule with hundreds of secret fields in a row needs a larger `--auction-budget`, and the bound on memory that `explain` prints is up to 16 MB higher for any rule.
- 199: a close by hand outlasts a restart of the control node.
- 200: requests for a record no longer flood a slow line that all connections share.
- 200: a client no longer gives up a link while a long answer is still coming in. On a line that drops packets links are still lost: see known issue 266.
- 201, in part: a control node that finds its disk to be old leaves each shard with the worker that serves it.
- 202: in an array, a loop's first turn could still choose the type of a bare literal. Such a loop is refused, and the error says to write the type.
- 231: a worker that had closed by a schedule that was since put off could hide an outage, so that a timely bid was refused.
- 240: bidders now leave a gateway that is cut off from its control node, or from the sibling with their shard.
- 257, 258, 261: they also go round an operator's gateways if all are cut off and the present one does not help, and a silent one no longer stalls that search.
- 241: a worker whose clock is so fast that it gives no receipts is no longer ready.
- 251: a worker whose shard had moved without its knowing could hide an outage, so that a timely bid was refused.
- 187: beside one dead operator, two cheaters could keep a bidder from reserving its versions, and its bid was refused as late. It now appeals to the other workers, and gets them or the close moves. They can still withhold what a new process needs besides (230).
- 203: a lowered capacity no longer frees the room that the open rounds still hold.
- 204 and 205: these came with a partial mend of 164, which was undone before the release. An operator that is outvoted on room serves the deployment, as before.
- 206, in part: an agent asks the operators for every list of bids, unless they are out of reach. After a pause it could list a bid that another folder had replaced.
- 207 and 215: a bid that an agent had called saved could be contested after a restart, and so could a lone bidder's once its round was read.
- 208: in an outage, an agent lists its pending bids for a rule with stages too.
- 209: workers on different hosts that use the same path no longer count as sharing one disk.
- 210: a control node on a new disk gives no worker more than it has room for while a sibling is down.
- 211: a control node catches up although its peers had connected to a machine that it has replaced.
- 212, 213: a worker that its counterparts do not answer can be drained, and otherwise keeps its shards.
- 214 and 216: a prepared agent could refuse to sign in an outage, after a slow list of bids or a restart of the workers.
- 217: an agent that cannot reach five operators answers 503 for a list of bids or auctions. It gave what it had, and did not say so. `?unchecked=true` asks for that, and the page says when its list was last checked. Nor does the agent, or `bidder sheets`, go by an old calendar in calling a round empty.
- 218 and 219: every worker keeps a copy of where its operator's shards are. So a control node on any backup leaves a shard with the worker that last took it, and a worker that has been displaced does not win it back.
- 225: an operator no longer counts a drained or lost worker as room for a new capacity, nor one that has not called since its control node restarted.
- 259: a control node on a new or old disk hears all its workers, for up to `worker_lost_ms`, before one starts on a shard. A displaced worker that called first could put its sibling out of service.
- 226: lower quotas, or a lower capacity, free a round's room only once it is published.
- 227: a raised `disk_mib` must be free on the worker's disk, and counts only once the workers have started with it. So does a raised `memory_mib`.
- 228: a new shard goes to a worker that has room for it, and shards whose homes are all forgotten are placed largest first.
- 253: a retired and finished rule no longer keeps the QUIC connections that a live one needs.
- 254: a replaced control node that boots again without its address no longer changes where its peers look for its operator's workers, or makes its successor seem absent from the log.
- 256: after a pause of the agent, a bid from the page could be signed after the withdrawal that followed it, and win.
- 268: the page said "Nothing was sent" of a saved bid whose request the browser or a relay had repeated. It now says that this is not known.
- 269: after a pause with a thousand requests waiting at `agent.sock`, a program's earlier bid could outrank the page's later withdrawal, with no complaint.
- 270: the page did not report a failed bid, withdrawal or upload if another auction had been chosen or another window had opened meanwhile.
- 271: one stalled connection held up all later clicks on the page for 90 s. It is now 5 s.
- 278: nor did the page report a failure while it showed its results. Every failure but a mistyped value now stays at the top until it is dismissed.
- 277: clicks on the page were not sent, without a word, while programs flooded `agent.sock` or held all the agent's descriptors.
- 279: connections to `agent.sock` could take all descriptors, and the agent then exited. They now get a quarter, and the oldest is closed to make room.
- 276: a bidder got no result while the workers of several operators could not reach their own siblings.
- 282: a party that had been admitted was told that it had not, by workers that were cut off from their control nodes.
- 262: whoever had once relayed the page's requests could repeat one, and tell each bid's number of digits from the answer's length.
- 171: `admin admit`, `limit`, `schedule` and `circuits` refuse what lets the largest round overrun its window, and default quotas are cut to fit it. A period under 60 s is held to 60 s.
- 172: `admin circuits` refuses a network on which one auction could pass `--auction-time`, until `--slots` is lowered. The log holds later slots to the new bound, and refuses such a move if it names none.
- 265, in part: cheap inputs no longer raise the quotas that can be spent on a dear one.
- 221: `admin revoke` and `admin schedule` succeed only once the change has reached all the workers of five operators. Three workers that were cut off from their control nodes could make a later bid of a revoked party win. A node that was drained or replaced counts as lacking the change until the rounds that it knows are agreed.
- 221: two cheaters and one such worker could still make that bid count. Operators now list the party's sheets in the log, `admin revoke` waits for five lists in each open shard, and no other sheet of the party counts. A sheet that is not yet saved at the revocation gets its verdict after the close. The log has a new kind of entry, and a record keeps the sheets that were struck.
- 222: `bulkhead up --period` starts again although it was stopped while a window was being sealed.
- 223: two workers of one operator that start on each other's disks exit with 1 and change nothing. Both folders used to be retired.
- 260: so does a worker on a folder that was made for its sibling and has not been used yet. It took the seat, and retired the good folder.
- 274: a control node exits with 1 on a new folder that was made for a worker. It took its seat, and retired the good folder.
- 243: a release whose compiler makes another program of a deployed rule still keeps and serves its records. Its workers used to be not ready for good, and could not be drained.
- 224: an operator whose workers are all draining serves a new rule's shards. It used to serve none, and to say that it was ready.
- 232: when the last bid in a slot is not saved, an agent's list shows every earlier one that may count. It hid a contested one, which could then win. `earlier` has a `status`, and `undecided` has those that are pending or unknown.
- 233: an agent's `bids_revision` moves when a link to an operator is new, so whoever watches it learns of what another folder bid meanwhile.
- 235: a parameter cannot be called `round` or `auction`, nor a bid's field `auction`. A CSV file gave that cell to the column of the same name, so the value was lost or the file refused.
- 234: each file of an agent's archive has a checksum beside it, and one that does not match is made anew. A flipped bit was shown as a verified result, or ended the stream of results. Nor can one in `listed.toml` put a bid into another round.
- 236: `bulkhead bidder results` no longer skips the rounds that an agent on the same folder has passed.
- 136: the page never comes through the agent's port, in the demo either, and all that does is encrypted under a key in the page's address. A stranger who took the port could show a page of its own, or be sent one bid. The port is on 127.0.0.1 again, and programs cannot use it.
- 220: an agent could sign a long upload after the withdrawal that followed it. Requests now count in the order of their connections, each of which carries one request. One that is overtaken in a slot gets 409.
- 255: `drain` ends only once siblings serve every shard. A control node on a new disk could call a worker drained before it had heard of its shards.
- 237: disks that began to hang in the last 4 s before a close could keep a bid out and move no close. A slow commit in the last 2 s now holds the close, and moves it after 2 s.
- 238: with a period under 16 s, a lost sheet could wait longer for its next sending than the rush lasts. The pauses now shrink with the period.
- 239: a worker that gave up a shard while a sync hung for over 5 s could stop with "it is open already". It now waits for that sync.
- 247: an agent that outlived its cluster took one that was founded anew under the same keys for its own, and listed its old bids as saved. It now calls that cluster unreachable, until it is started again.
- 244: an agent whose folder had been another party's showed that party's bids and results as its own. The archive's name now has the party in it.
- 246: a bidder's folder is refused if another user could put one of their own in its place, by a folder or a link above it.
- 230: beside one dead operator, two cheaters could keep a new process from signing by withholding the calendar, its pad keys or its own sheets, and no close moved. It now appeals for the first two, and signs without the third.
- 263: an agent's reservation for another round kept it from appealing for a bid in the rush, which was then lost.
- 264, in part: workers rule on appeals before the rush too, and in rounds that are closed by hand. Those move no close.
- 267: a folder's first `bidder results` skipped the open round if the folder had bid only in the next one.
- 283: with fewer than five keys, `admin close --round` waits until that window is the earliest open one. A wrong round took its operator out of all rounds up to it. `status` shows a close by hand.
- 289, 299: a control node that can call too few peers, or whose links have stalled, is not ready.
- 272: an answer to an appeal waits for two syncs at most, and not four, and has 4 s while all seven operators are able. So syncs of 1.5 s no longer move a close.
- 245: a folder's first `bidder results` left out the rounds before that folder's first bid, though the party had won them from another.
- 286: `x.f()` called the top-level `f` though a `let` or a parameter held a function of that name, which could change a winner. It is now refused: write `f(x)`.
- 284: a party that a public output or an abort named was not told unless it had a bid in the auction, or the rule had state.
- 285: an agent exits as soon as a write to its journal has failed. It used to say `connected` and fail every bid until the round was over.
- 287: the results of a later stage that were read some rounds late had every auction of the shard, if the party had over 1,024 there.
- 250: after a restart of the workers, a bid from the page, or any other that did not wait for its fate, could leave the agent unable to sign in an outage.
- 248: a file that has one auction twice is refused. `admin list` counted it twice.
- 249: `Client::submit` refuses a given version above 65,535, which could outrank another process's later, saved amendment. Workloads keep any version, through `Client::replay`.
- 275: a control node on a backup from the first ceremony keeps the number that `bulkhead folder --replaces` gave it. It used to exit with 3.
- 281: a control node on a new or old disk goes on waiting for its workers after a restart. It used to believe the first that had called.
- 273: a replaced worker that runs on gives up its QUIC connections after about 25 s, so that its successor can have them.
- 288: the shards of a rule that has finished give back their file descriptors. After enough deployments, a worker ran short and bids were not saved.
- 290: a bidder kept a file open for each round that was not marked as read, until no command worked. It now keeps eight at most, and reading its folder does not use up `--patience`.
- 291: `drain` did not end on a live worker that could not serve its shard, such as one whose disk hangs.
- 292, in part: operators make links over a round trip of up to 10 s, where it was 5 s.
- 296: an agent whose disk stays full goes on sending its pending bids, and ends only once it could be started again.
- 301: between operators that are a second apart, an honest appeal no longer moves the close.
- 303: `admin` asked for each page of the log four times a second, which could fill a slow line and stop the log.
- 293: the runbook and `admin` said that a restart takes an approval back. It does so only once the log has recorded the restart.
- 294: a worker made JSON of each public output with a party in it, outside every budget, so bidders within their quotas could take it beyond `memory_mib`.
- 297: a constant that is a function could take a library function's name if it was only called. The call went to the library.
- 298: on a slow line, an agent read all its party's sheets three times for each bid, so timely withdrawals came too late. Bids now share a reading, which goes on and is remembered.
- 300: revoking a party that had sent many sheets stopped the log on slow lines. The operators' lists of its sheets are now repeated slowly, and a block takes few of them.

## Since 931b3e5: hostile networks and bounded resources

### Upgrading
- The genesis and the vault now name their format, and a node refuses any other (ec51e1f). Start a new cluster.
- A deployment is tied to a hash of its circuits, and `bulkhead admin circuits` moves it to a new release (8af83c9).
- Links between machines use UDP as well as TCP (c5786fd). See [the runbook](../docs/runbook.md#the-network).

### Added
- The language server completes names, goes to definitions, renames, offers quick fixes, and answers a hover while the file has errors. The VS Code extension starts it ([editors/README.md](../editors/README.md)).
- `bulkhead check` and the language server warn of a `declassify` or `endorse` whose result is never used, and of a sum or product that a large bid can make wrap. `check --json` lists `warnings`, and gives each entry a `severity`.
- A function that is never called is checked as far as its parameters' types allow, so a program with an error in one is now refused. One run finds more errors, and misspelt fields and types get a suggestion.
- `bulkhead test` runs a rule's cases and properties, and shrinks a failure ([docs/testing.md](../docs/testing.md)). `bulkhead new` starts a rule with its tests.
- `bulkhead-compiler` is documented as a library, and opens with an example that is compiled.
- Links between machines move to QUIC with parity, so that a lost packet seldom costs a round trip (c5786fd).
- The `bulkhead-client` crate is documented as a library, and opens with an example.
- Every party has its own quota of bids and sheets (60df15a).
- A worker that is short of memory keeps sheets, shares and records in a scratch file (2969374).
- Triples that a window does not use are kept for the next (b341ab2).
- Each auction has a budget of time, and slots that could exceed it are not admitted (1e72466, 66fbc0d).
- `status` and the metrics say what each link carried (5e6851d). A deployment for a network far from the measured one is refused (8cf37bd).
- `CONTRIBUTING.md`, `SECURITY.md`, a `Makefile`, and checks of the documentation and the dependencies in CI.

### Changed
- The waits in a report are rounded up by less than 0.1%, where it could be 1%.
- A deployment's capacity pays for the rule's results, and limits how many auctions a round may list. The format has changed with it, so start a new cluster.
- A window that waits for a backlog of clearing, or for the results of the stage before, has its close moved in the calendar, and no longer takes bids past it. The format has changed with it.
- Each shard has its own close, which an outage moves for that shard alone (fbe259f).
- On a slow network a small round takes fewer streams, for about a third of the bytes and a tenth more exchanges.
- `/metrics` is served in the OpenMetrics text format. The samples keep their names and labels.
- Intervals are measured on the monotonic clock (d6c4f0f).
- Control nodes send one heartbeat a second while all is well and the close is far (bff1aa9).

### Security
- A saved bid could be lost if its signers lost their disks in turn while another was recovering (2b78196).
- Operators on different releases could use one mask for two values (8af83c9).
- A replaced node could return after a reboot (2915e67).
- `explain` could mislead about whose bids go to whom, and a source file could redraw the reader's terminal (2e8414e).
- One peer could take more than its share of a node's time (29e5e8d, 6901193), and a flood of packets could exhaust its memory (049d9a1).
- One operator could exhaust another's memory by calling again and again, or through its QUIC connections.
- A stalled log let late bids in for as long as it stalled (b772977), and a cancelled move of a close could be replayed (3fa3f57).
- A program could shadow a function of the library (d9858f3).

### Fixed
- With one honest operator down, two cheaters could keep a close from moving after late results or a backlog, or wear out the witnesses of an outage.
- After an outage that only three operators saw, one slow clock among them could keep a shard from ever closing.
- A restart just after a result could lose it, and a party that never bid could lose its output (e3530c3).
- A shard did not survive losing its workers one after another (8765f41).
- A restart kept a later stage open past its close (23ac863).

## Up to 931b3e5: operators that are far apart

### Added
- `claimed` marks a value for which a bidder is taken at its word (375498d).
- A formatter, as a command and in the language server (9035d71).
- `explain` gives each release's expression, type and size, and who can sway it (8bd79dc). It also forecasts the wait for a result (096cda3).
- An outage just before a close moves the close (bb85512).
- Large results come in pages, and a bidder keeps its pad keys on disk (8ee87d3).
- Auctions are bounded when they are admitted, and large rounds are cleared in parts (1c5e360).

### Changed
- On slow networks, gates with many inputs do several layers in one exchange (e740242), and openings take half the bytes (f593d20, e4be3eb).
- The operators agree on a window's bids five hops after its close (acb23df), and a bidder gathers the result's five signatures itself (5e59bf0).
- The grace period after a power cut is an option of `configure`, and `status` shows when it was used (c1871aa).

### Security
- Two cheaters could fork the log with the help of a replaced control node that was still running (85639c9).
- A bidder could gain by lying about work that the compiler had left to it (514e5df).
- The validator accepted unsafe choreographies if selection's own checks were broken (7143f47).
- Persistent state was tied to an auction's number, so one shipper could be sent another's balance (4fa65f8).
- Two cheaters could keep every seal out of the log (e07eb28).

### Fixed
- Recovering a book could drop a saved sheet (4f4f9b4).
- A retired rule looked open for ever (2f7f25e).

## Up to d88db87: the first working version
- The language, its standard library and its central interpreter (64adc37, 36ca913), and a language server (ba2f8f2).
- The compiler: labels, the selection of mechanisms, validation and projection (9aad8a2), with `check`, `explain` and `compile` (8b2c8d8).
- MPC among seven operators, of which two may cheat (a2752b3, fb292ba).
- Receipts, books and seals for bids (478c6cf), and a log ordered by Simplex (9fbe430).
- The control node (91bb5f3), the worker (9d2ea4a), the bidder and the audit (9063f68), and the bidder's web page (4fdae18).
- The demo (ced1c1b), the simulator and the lab (844f7ed, da18806), and the benchmark (7fc32ac).
