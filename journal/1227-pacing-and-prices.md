# Pacing, prices and passing measurements

These details left the manual when [it was shortened](1225-a-shorter-reference.md). No promise rests on them, and the modules' constants are what counts.
They are word for word as they stood, so each figure is of the commit and the machine on which it was taken.

## Sheets and sightings (R1 to R3)

- **R1. On making a bid**, a bidder syncs the sheet and sends it to all seven. It never encrypts that bid again. Until the sheet is saved or refused, an operator gets the same bytes again
  on a new link, after a move, after its refusal or void receipt, and once it has answered a later sheet. One that answers nothing gets only the latest sheets, and each pause doubles.
  Of the sheets that an operator answers with `NotReady`, the bidder resends only the latest early, and the rest once that operator gives another answer.
  While three operators say `Busy`, it has no more sheets on their way than the third lowest number, which doubles each second. It *holds* the others, and syncs and sends each in its turn.
  What it sends an operator again keeps within the same number.
  A sheet that is held when its window is agreed is late, if it has never been on the disk.

While a sheet that it has taken is not sighted, a worker that is taking bids asks the counterparts whose sightings it lacks, with `WantSightings`. The first pause is three ticks, or up to ten while the worker has a backlog.
It doubles at every second time up to 24, but is never over half of the time to the close, and is three again when the bidder resends the sheet.
It asks about 1,024 sheets a tick at most, for which the parties take turns.
Each counterpart signs again for the sheets that it has signed for under R3, or that it has sighted. A roll call is repeated every three ticks.

A worker that is short of time finishes what it has begun. It reads heartbeats, seals, acks and appeals ahead of sheets, and takes no new sheets while three counterparts' sightings and pages wait.
So overload is no outage: the sheets that it has not reached by the close are late.
It takes each party's sheets in order, up to eight in a turn, and a party that has had no turn for a second goes first. A party whose sheets wait 250 ms is sent `Busy`, with its share of what the worker takes in half a second, or eight.
After much has been sent to a counterpart, heartbeats, seals and acks also go on a second connection.

## Appeals and draws (A1, A2, Q4)

- **A1. On having no range** half a second after three workers have answered under V1, a bidder also sends all seven a signed *appeal*, again and again. It names its intake shard, and a number above every reservation of another process that it has been shown.
  The number's height is at least each start that four operators have reached. It is raised only for a higher reservation of another process. The bidder has its range on five signed grants of this appeal, from whichever worker, if none of them shows another's incarnation to have ended.
  A process makes one attempt under V1 at a time. An attempt for another window that has waited half a second behind it appeals all the same.
- **A2. On receiving `Appeal`** before the close, keep it if your ledger or three operators have reached its height. Keep one for each party. *Open* at most 32 a tick, in turn, and only those that parties of your shard have signed.
  For an open appeal, send `WantGrant` to all seven, and repeat it with the backoff of `WantSightings`. It ends with a *ruling*, which you send to the party: five grants that it will accept, or a reservation with as high a number that another of its processes has signed. Otherwise it ends only when you close, or when its party has not appealed for 5 s.
  Until shortly before the shard's least time an appeal is *early*, as all are in a round that is closed by hand. Open at most 4 of those a tick, and forget them when that time comes.
- **Q4. A process signs only rows that it has *drawn*.** A *draw* is a stretch of the party's two quotas in one window, of bids and of postings, and is part of a reservation under V1 or A1.
  It begins at the end of the furthest draw that the process is shown under the party's signature. A process asks for none that would end beyond two quotas, and then signs nothing.
  It draws ahead half of what its party can still afford to lose, so restarts alone never cost any of the quota. Each time that another process's draw gets in its way, it keeps a sixteenth of that margin.

## A close by hand, and moves (S1, O1 to O5)

**A close by hand** has happened in a shard once three honest operators have closed it and have that in their journals, which takes them 0.4 s.
`admin close` says "closed" only once the window is agreed. With `--round` it does not wait for that, and says that it has asked.
An administrator that speaks for fewer than five operators asks for nothing until that window is the earliest open one.

A proposal allows 1 to 5 s for the move's way through the log. Each time that a worker has waited half a least time longer than it allowed, it
adds more: first 1 s, and then twice as much as before. When the reports make no move it drops that addition, and allows just 1 s for this close.

After a move, each later window closes at least a least time after the one before. From the second round after
the moved one, which was not yet open, it is half a period. The exception is a window whose every
move had three reports of late results. It adds no half periods, and no least time for the first stage of a round, which may close together with the last stage
of the round before.

A new schedule puts every close back on the schedule, and raises the count of moves of each window that has no seal in any shard. Operators
follow it under O5. The ledger refuses a schedule that would put off the close of any other. A window that has no clock never moves.

A worker sees no more outages once it has taken bids for three least times past the scheduled close. Only time within a least time and 10 s of the ledger's close counts. A new schedule that puts the close off begins that count anew. It also counts the time in which four
counterparts, all heard within 2 s, have each reported or denied its outage, and no three reports lie within 5 s, although it and they allow the log just 1 s. So a slow clock cannot suspend a shard for good.
A report whose signer went by its peers' clocks does not count for that, and nor does the worker's own, unless three live operators are over 5 s behind the signer's clock. Otherwise
two cheaters could hold the witnesses' clocks back until they had given up. The
[threat model](../docs/threat-model.md#an-outage-moves-the-close) says what cheaters can gain here. `verify/models/tests/one_close` searches O4 and O5 together with seals, recovery and revocations.

## Seeds (K1 to K6)

The first ceremony yields the genesis, and has no log to choose between two outcomes. So a node *locks* on the first genesis with seven
signatures that it signed itself, or that three peers show. The word of a peer does not count if the node has since signed with another draw of that peer's. It syncs the lock, tells everyone, and signs nothing else. It adopts a genesis
once five operators have locked on it, or three have adopted it.

One cheater can stall that. Administrators then give their nodes a list of five or more *codes*, each of which some node has drawn. A node whose own code is in the list leaves the ceremony, and signs the genesis that
follows from the list. It adopts that on five signatures. Such a genesis has no seeds, so its first epoch is *awaited*: a ceremony starts at once, and waits only ten seconds for all seven.

A node erases a seed epoch some time after the last window that needs it (an hour, by default), or once three peers say that they have. A
window needs its own seeds, and those of the window before, until its record is stored under H4. Each epoch ages on its own, so the erased ones need not be the oldest.
Nodes send each other `Erased` unasked too, with the ages of the epochs that they keep. A node takes over any greater age that three peers vouch for.

## The log (L1), and its purses

- **L1. On having an entry to submit**, send it to everyone, again and again until it is final or the ledger rejects it.
  Party seals are *bulk*: repeat them at 16 KiB a heartbeat in all, and as leader add no more to a block that has 64 KiB of them, except that others' never keep out all of your own.

A voter gives each purse 192 KiB, and refills it at 16 bytes a second. A leader allows itself 128 KiB and 12. A block that draws on a purse pays
1.5 KiB for itself, its certificate and two empty children. Any later empty block pays 512 bytes. A block that the log passes over is paid back.
But a leader doubles its own debt for a signer whose entries were in such a block: it may have restarted, and so allow itself more than its voters still do.

- **Two cheaters add at most 4 MB at once, and then 30 MB a day, which is 11 GB a year.** A voter that restarts begins with full purses, so each restart of an honest
  control node can add 1.2 MB.
- They can also give each joint entry a block of its own and two empty ones, which is 1.5 KiB. And each can add one `Continuation` for each shard of each window, of at most
  128 bytes and 160 for each stream. Honest operators decide how many windows there are.
- Each can add one `PostingsVote` for each shard of each round, with 32 bytes for each page that the shard's posters could fill.
- Posters add their postings: at most two quotas each and one more, of 32 bytes and 10 for each word of the parameters. No purse pays for those, so the quotas of postings are the bound.
- An account adds a record, usually of about 500 bytes, with each of its changes: 32 at once, and then one in 8 rounds. Once all accounts weigh 384 MiB in the ledger, none grows beyond 1 KiB.
- For each revocation or change of key, each can add one `PartySeal` for each open shard, with 224 bytes for each sheet of the party's quota and 512 KiB at most.
- Joint entries need no allowance, so the seals of a close and the largest motion always have room. A cheater's entries draw on no honest signer's purse.
- A voter backs only empty blocks while those that it has backed above its tip weigh over 8 MiB. So at most 17 MiB of entries wait to become final, and empty blocks
  add to that only as fast as their purses pay. If a stall with three operators faulty has emptied those purses, the next empty block may take 43 s.
- Blocks that became final together are stored, sent and read in pieces of at most 2 MiB, from their certificate down. A node that was away fetches a megabyte or more in
  each round trip, which is about what cheaters add in an hour.

## Delivering results (H4 to H8), and vouchers

- **H4. On seeing a window published**, a worker stores the shard's *record*: the certified head, the seals, the books, the sheets, the
  results, the carry and the list of who bid. If it has not got these results itself, it fetches the record from any counterpart and checks all of it against the
  head. The head covers the record's size too, and is in its first piece, so a source cannot make it take more.
  A request for a piece with a number from 2^31 up is a *probe*, which whoever stores the record answers with an empty piece. Probes find the sources, and show whether a piece was lost.
  Only when the record is stored does it drop its book, and stop answering counterparts that lag.
- **H5. On having five signatures on one head**, a bidder checks the Merkle paths to its results, and takes its pad off its private outputs.
  If it has read the window before, it also checks the link between the two heads.

A signature cannot show that no auction was left out. So a bidder also waits until, for each auction that any operator lists as concerning
it, three operators list it or three do not. In a later stage of a round, it also asks by name for every auction that it got in the stage before.
A worker may answer a list of over 1,024 with all of the window's auctions. So a bidder with such a list first asks for none by name, and of the second answer it keeps only what it named.
Each answer carries the hash of its question, and counts for no other. So several readers of one party can ask for different auctions at once.

Until the head is certified, a bidder keeps of one operator's answers at most four times what an operator sends unasked. It asks again for what did not fit.

- **H6. On seeing a window agreed**, a gateway sends each of its operator's shards one list of the bidders that watch the window. Once the
  head is signed, each shard reports on all of them together. The gateway gives each bidder one answer, with the head once and a part from
  each shard that has something for it. If the reports pause before all have come, it answers with those that it has, and names the other
  shards as absent. A bidder counts an operator's word for every shard that is not absent, so the three may be different ones for each shard.

A gateway that loses power closes no link. So a bidder that has the certified head, and half a second later still lacks three operators' word
for some shard, dials those that have been silent again. If a gateway does not answer within a second, it dials a sibling too.

A part lists the auctions. Their results and proofs come from three operators that are assigned to that bidder and shard, or from all if
they are very small. If they are very large, or do not come, the bidder fetches them in pages.

- **H7. A bidder that asks before the window is agreed** asks for *extracts* first. An extract is one shard's results for that bidder, with no proof. It follows from the shard's results and the question alone.
  The answer is put together as in H6, and no certificate follows it. All operators send extracts of up to 1 KiB in all. A longer one comes from the three assigned operators, and the others send its hash.
  The bidder believes a shard's extract once **five operators give the same under a head that five have signed**, and decrypts nothing before. So a false result takes as many operators as a false head.

Two cheaters and a dead worker leave only four that agree. So the bidder also asks for proofs, by H5, once no five can agree, or 250 ms after the third answer under one head. That is three round trips if those are longer, and it adds a random 50 to 150 µs for each auction, up to 3 s.
If fewer than three answer, it asks those again, and a certificate serves in place of the third answer. Two cheaters therefore cannot turn bidders to proofs before there are results.

- **H8. Results go first.** From a close until its bidders are answered, a worker holds back the record, the refill of its stock and its vote on the next round's postings. If the close was due, the new calendar shares a write with each answer.
  Each waits for at most 5 s, a twelfth of the period, and 5 ms for each waiting bidder. A bidder does not repeat its `Watch` until half a second after the close, plus 1 ms for each auction, and 10 s at most.

Once the seeds are erased a voucher cannot be made again, so it is kept as a record is. It is checked with its record and fetched again if it is damaged. A worker says that it serves only when it has
every voucher that the log has, but for one that four counterparts lack too. It asks for such a one again every 20 s, and takes it from an earlier owner that offers it.

## A bidder's connection

Any worker is a gateway to its whole operator, and relays a request to the worker that serves its shard. A bidder starts at any gateway, and is told its *home*:
the worker that serves its intake shard. It moves there once that worker has welcomed it on a second link, so a home that is down or out of reach costs it no time.
It follows only addresses that its own description of the cluster gives for that operator, and dials a home at most once in 2 s. A `Watch` is for a whole window (H6).

| request | reply | what the bidder does |
| --- | --- | --- |
| `Hello` | `Welcome`, with the genesis, the program and the bidder's number; or `Unknown`. A client that has the compiled rule says so, and is not sent it again. A gateway that does not hear its control node denies nothing, and closes the link | three equal replies |
| any | `CutOff`, as well, if the gateway does not hear its control node, or a sibling that has a shard | the bidder moves to another gateway of that operator, if one does not say so. If it has had to repeat itself, or lacks the results of a window that has closed, it moves to the next that answers |

## Links, cold stores and moves, as an operator sees them

Losses are read from Linux 4.19 or later. Elsewhere a link counts as losing packets. Where UDP is blocked every link stays on TCP.
If UDP stops later, or passes only in part, the link ends after 5 s (13 s if it is idle), and links with that peer stay on TCP for a time that doubles from 30 s to an hour
(the log says `QUIC has stalled`). So it is after about 7 s of a backlog if the path limits the rate of UDP, and TCP proves far faster. Results are as right, but
with Linux's usual Cubic a few lost packets then make a round many times slower. `status` says what each link got.

As bids come in, a worker works out how many bytes the window will send to each peer. `status` holds the largest of the last three rounds against each link: against what
QUIC's congestion control lets it send, and against its share of `--for-mbit`. If that and the round trips take longer than the period, it says `POOR LINK`, and
`bulkhead_link_share_of_period` is above 1. A round needs only four of your six peers, so one such link costs the cluster a spare operator and not yet a round.

Nothing is said before a rule's first bids. A link on TCP is held only against `--for-mbit`, since its losses are not known: treat TCP between machines as a warning in itself.

A worker reads each object back before it deletes its own copy (`window-frozen`). Old results, proofs and audits work as before: a worker copies a window back when it is asked (`window-thawed`), and keeps up to 16 such for each shard.
The control node does the same with the blocks between two checkpoints (`log-frozen`), and with the heads of 64 windows at a time (`results-frozen`). A new disk fetches only what the store lacks.

Each node *scrubs* its part of the store: it reads all of it in turn, and goes on where it left off after a restart. It checks something every five minutes at least, and ten things a second at most, which is what `scrub_days = 0` gives.

Every worker keeps a copy of where the shards are. A control node on a new disk or a backup takes the latest from them as they call, so no shard goes back to a worker that has given it up.
If it can tell that its disk is new or old, no worker starts on a shard until all have called or `worker_lost_ms` has passed. A restart begins that wait anew.

A silent worker's shard goes to the spare after 6 s, even during a clearing, or after 3 s if rounds wait for that shard. If that happens in the last 15 s before a close while two other operators are down, the close moves by about 20 s.
When the lost worker comes back, or its replacement, it is the new spare. If the spare is lost, receipts pause for about a second. If the control node is lost with it, they pause until that is back, so keep the two apart.

## What a capacity pays for

| setting | given to | default | bounds |
| --- | --- | --- | --- |
| `--memory` | `admin deploy`, `admin limit` | a worker's, shared among its shards | One shard. The capacity follows from what 192 MiB leave of it: a sheet for each 12 KiB and 192 bytes a further shard, and a bid for each 16 bytes, eight times its secret fields and twice its clear ones, or for four times the results that it can add if that is more, and 8 bytes for its withdrawal. A recipient that it can name counts as 80 bytes of results. An auction may be listed for each 8 KiB, 512 bytes a parameter, and eight times its results with one bid. Where an output goes to every sender, a party may bid in an auction for each 640 bytes |

Sizes take `MiB`, `GiB` or `TiB`, and a bare number is in MiB. Separate administrators cannot see each other's workers, so for them `deploy` assumes the defaults.
One that speaks for all gets the sizes that the first five operators state, and must give its own if those differ.
The rounds that are not open yet may list 32 times as many auctions as one shard has room for, or two full rounds if that is more.
The keys of persistent state that a deployment has ever listed, with those that its posters may yet bring, may be as many as the auctions that one shard has room for.
The parties of one intake shard may have quotas for four capacities of bids, and of postings. That binds only with over four shards, and with quotas that are far from even.

Those who may post share three quarters of the auctions that a round may have in the same way, up to 2,000 each. The rest is left for the administrators' listings, and for quotas that they raise.
A quota of postings counts as so many listed auctions, whether or not it is used. So the default is lower for a rule with persistent state or with an output to every sender.
A party that is over its quota is told which limit it has met, at once and again after the close.
A party can get [two quotas](../docs/protocol/inputs.md#overdrawing) of postings into a round, and with groups two of bids. So the capacity in those is half of what the memory, the disk and the budget pay for.
In a shard with a pool of 400,000 sheets, 13 parties that flood can deny another a new loan of over 256 sheets. It takes over 500 to deny one of 256, and over 6,000 to deny one of 8.
Nothing is kept of an auction's further slots. So give the parties that depend on a large volume, such as brokers, a quota of their own with `admin limit`.
Most of `disk_mib` is for what a worker has sent and keeps for laggards: about three bits for each AND gate. The [price](../crates/deployment/src/disk.rs) is for the worst case. Every party uses up its
quota, three such rounds are unfinished at once, the circuits are the widest, and cheaters make the worker hold six quotas of sheets. So it is far above what a usual round takes, which needs no scratch file at all.
Each sheet of the quotas adds 120 KiB, and 7.5 KiB for each shard. The default of 4 TiB pays for the default quotas of Tidewater's 640 parties under `market`.

## Measurements that stood among the limits

- **The simulator still finds bugs.** It runs whole clusters under random faults. Ten of its first 90,000 runs failed, and showed [four bugs](71-what-the-simulator-found.md#ten-thousand-new-seeds), one of which lost data.
  Later runs found [13 hangs](147-what-unused-seeds-found.md) around replaced processes. All are mended. Since then 10,750 unused seeds have passed: 5,000 at e101b82, 2,000 at 3bb6c75 and 3,750 at f0c0999.
  Since bcf2bd5, over 4,000 more have run, spread over the commits of the mends and few on the last. They showed two bugs, both mended: [a successor that never caught up](bugs/511-links-to-an-earlier-machine.md), and [a backup that lost its admission](bugs/575-a-backup-from-the-first-ceremony.md).
  The simulator can also miss bugs:
  [one that lost a saved bid](203-reports-that-went-stale.md) was found only by writing the protocol's argument down.
- On a busy machine, bids that are sent in the last second of a compressed closing rush often miss the close. [The checks under faults](194-an-independent-check-under-faults.md) saw up to half of a round's sheets refused as late.
- Long lists enter the log about one to a block. For a party that had used its default quota in two rounds, `admin revoke` took about half a minute on lines of 20 Mbit/s, and results came a few seconds late meanwhile. Revoke such parties one at a time.
- Many bidders that each send every operator different sheets, up to their quotas and just before the close, [delay the result](199-what-a-round-can-take.md#other-sheets-for-each-operator).
  On a busy machine, 64 of them added 10 to 13 s. One alone added nothing.
- The memory budget for one auction rests on an estimate of the bytes that each bid takes. A [test](../crates/engine/tests/largest_auction.rs) clears the largest auction that 80 MiB admit, for six rules
  on two networks, in plaintext. The dearest took 68 MiB.
- On separate machines 60 ms apart, with two operators faulty, a round of `lane` takes 1.7 to 2.0 s from the close, `capacity` 13 s and `market` 15 s.
  Most of that is message delays: one for each layer of the circuit, of which `lane` has 31 and the other two about 200.
- Agreeing on the bids takes five message delays. A leader of the log that stalls adds about four, and two in a row add up to seven. Cheaters who restart to void their
  acks add about four, and a sheet that is sent to only three operators in the last moment adds two. One block takes the seals of about 70 shards, so a window with more needs further blocks.
- A receipt waits for one message between operators. It takes up to 250 ms longer than the network needs, or 50 ms in the last 30 s of a window, since sheets are checked in groups. In the last second it takes no longer. A bidder's first question after a sheet waits as long.
- A round of `lane` that is spread over 600 s costs all operators together about 100 CPU-seconds, several times as much as one that is sent at full speed. Each sheet wakes every operator.
- An idle cluster with 640 waiting bidders uses about 4% of one core. Control nodes slow their heartbeat only while every operator serves every shard, and they then notice a silent worker up to a second later.
- Gates with many inputs save message delays, but [cost processor time, bytes and memory](1192-earlier-figures.md#what-wide-gates-cost). After a few hundred iterations a loop goes over to gates of two inputs, which take up to twice the delays.
- Unused triples stay in stock for the next round. The first two rounds after new seeds or a new software release fill that stock: an operator then sends 380 and 560 MB for `lane`, and
  [about 200](185-how-much-to-keep-in-stock.md) in later rounds. `explain` leaves the filling out.
- The stock is sized for a burst of five times the usual bids, up to 2^31 triples. For `capacity` that is less than such a burst may need. Whatever is lacking is made after the close.
- A small round costs more for each bid than a large one: 20 auctions of `capacity` at 60 ms make an operator send [50 to 70 MB](200-small-rounds-take-fewer-streams.md).
- `market` has five times the sheets of `lane`. With all nodes on one machine and a window of 60 s, one run in three refused a tenth of its bids as late.
- Quotas bound a party's total and not its rate, so together they allow more than a shard [can take](../docs/performance.md#overload) in its last seconds. The parties that send at once then get equal parts, and their other sheets are refused as late.
- If every bid of a `lane` round is a sheet of its own, an operator's memory peaks at 1 GiB.
- An operator takes half a millisecond for a party's output keys, once in each seed epoch in which the party has a sheet or is named by an auction. That happens before the close. Any other recipient's keys are derived while the window is cleared, and the worker logs `output-keys-late`.
- In a round trip, one QUIC link carries at most 8 MiB of the computation, 2 MiB of anything else between operators, and 512 KiB to a bidder. It may send 1 MiB at once from the start, which on a line of 5 Mbit/s lost 40 to 90% of the packets.
- A message that is lost with its connection is sent again after 100 to 200 ms, or 750 ms if it is a page of results.
- A bidder with over 3 MiB of results has to ask for them, which takes a round trip more. Lying operators can make that two or three.
- A list of more than 128 auctions takes a bidder three round trips to fetch, and 500 ms more for each cheater that withholds a page.
- After a power cut that closes no connection, a bidder reconnects at once only if the operator is back at the same address. It takes up to 12 s to turn to another address.
- A bidder with no sheet in the round tests its links only every 15 s, until the scheduled close is 30 s away. After such a power cut, it can hear of an early close some 17 s late.
- A bid costs the same CPU on 112 machines as on 7, but [the wait grows](245-the-curve-and-a-rehearsal.md): with the same load for each worker, from 3.0 s to 8.5 s. Most of that is the delivery of results to bidders that share machines.
- With 800,000 bids for each worker of one core, and two operators out, clearing takes 14 to 20 s, and delivering the results nearly as long again. A worker that takes in a lost sibling's shard while it clears its own can take ten times as long. So while a window is being cleared, a silent worker's shards move only after six times `worker_lost_ms`. A drain does not wait for that, and nor does a move to a spare.
- When `run` played 13,000 parties with a window of 150 s, every bid was saved, but early receipts took up to 20 s. We have not found out why.
- With 500,000 parties admitted, an idle worker takes 340 MiB and a control node 630. Each connected bidder adds about 20 KiB at its worker. No budget within `memory_mib` is kept for either.
- A bidder needs three operators' word for each shard's results. If so many of its gateways lose power that fewer are left, it reaches others 1.5 s after it has seen the certified head, or within about 5 s if none is left to show it that.
- By the clock, `run` needs a hard limit of 932 open files for 13,000 parties, and there it starts over 300 processes. Below that, parties [take turns](../docs/running.md#what-run-writes), and their bids may be late.
- A worker with an empty disk fetches every old record, one after another, before it serves. In the simulator 150 rounds took up to half a minute.
- A worker's heap is flat, but its resident size [creeps](90-bad-input-and-200-rounds.md#but-resident-memory-did): by about a tenth from round 75 to round 175.

A bidder signs the same sheets however many shards there are, but each shard has its own links and heartbeats: four workers take 1.9 times the CPU of one for the usual round.
The clearing sets the size. A VM of 2 cores clears 500,000 `lane` bids in 3 to 4 s, and one of 1 core takes 14 s for 800,000 with two operators out. Neither holds more than 1.3 GiB.
See [the measurements](245-the-curve-and-a-rehearsal.md). The chart is of the [earlier design](56-how-far-it-scales.md), in which a bidder talked to every shard.

| what an operator needs | |
| --- | --- |
| memory | 16 GiB: the worker's [`memory_mib`](../docs/deployment.md#memory) of 8 GiB, and room for the control node and the disk's cache. We have seen a worker take 0.7 GB for `lane`, 1.1 GB in a burst, and 1.7 GB for `capacity` or `market` |
| bandwidth | 1 Gbit/s each way. The traffic comes in bursts, and the one after the close is part of every bidder's wait. A round of `lane` sends about 200 MB, and up to 600 MB while the stock fills. At 100 Mbit/s the wait is 4.3 s in place of 1.7 |

## Finer points of the limits

- A bidder that [appeals for its versions](../docs/protocol/inputs.md#appeals) moves the close if five operators take over 2 s for a round trip and two syncs. While all seven are able to take bids it is 4 s, until 2 s before the close. It is never less than two round trips.
- Under a strict quota, an agent signs half of its quota while no operator is in reach, and less after a restart in the same round. Further bids wait for a draw. Rows that are drawn and never shown again, as after a lost disk, are lost to the party beyond one quota of them.
- `admin revoke` also waits for five operators to list the party's sheets in each open window, also of the rule's successors. A list holds seven of the party's quotas, and 16,384 sheets at most, which no default quota exceeds. If three books have more, the command waits until that window is agreed.
- A flood of UDP packets fills only the queue of its own link, but can keep one thread busy for each link. A flood that outruns the thread that reads the
  sockets crowds out other peers' packets in the kernel. Have the firewall limit each source's packets a second.
- A link that cannot use UDP [stays on TCP](../docs/deployment.md). With Linux's usual Cubic, 0.1% of lost packets then make a round take tens of seconds.
  Links within one operator always use TCP, and so do those that fetch another shard's persistent state.
- A worker has QUIC for the links of one shard for each 2 GiB of `memory_mib`. The links of further shards, of any deployment, stay on TCP.
  A retired rule's shard gives up its place once its last record is stored. It then has TCP links only while a peer asks for its records. It keeps about 0.4 MB of memory for good.
  The dead connections of a peer that has lost power count for up to 15 s. A replaced worker that runs on gives up its places after about 25 s without answers.
- Every worker holds every bidder's key and every auction's parameters. From a window's agreement to its publication, each shard also keeps a small entry for every bidder that watches, and looks each one up.
- A restart and `admin` read only a snapshot and the log after it. A snapshot does not grow with the rounds, but by 33 bytes for each motion that is no listing, and by the commitments to each epoch's seeds. An audit reads the whole log, unless it [begins after the latest snapshot](../docs/runbook.md#auditing).

## Finer points of folders, crashes and motions

The old machine may run on, or boot again. Once it hears of its successor it logs `folder-retired` and exits with 3, as it does at
every later start. The units do not restart it then. A control node that no peer calls hears nothing, and runs on until you stop it. Its peers ignore what it says of itself.

A node never makes its own folder. On an empty one it exits with 1, since its disk may only have failed to mount. Mount the disk before
step 3. A folder that was made under the mount point by mistake does no harm when the mount later fails: it names a number that is taken, and its node
exits with 3. That is why you give the number.

A folder names its format, and from its first use its cluster, its operator and its kind of node. Any other node exits with 1 on it, and changes nothing.
So a new cluster needs new folders for the workers too. A worker's folder also names its address, and a worker exits with 1 on it at any other address that a folder has held.

A worker that runs out of memory or of stack dies, and takes its other deployments with it until it is restarted. So it counts its restarts:

- `preparing-nothing` in its log: it has stopped four times while the window was open, so it no longer forecasts the window's need.
- `clearing-frugally`: it has stopped twice while clearing this window, so it now prepares nothing and runs one batch at a time.
- `clearing-paused`: it has stopped four times or more, not counting up to twelve times when its control node restarted too. It waits before each new attempt, from 10 s up to 10 minutes. Give the machine
  more memory, or move to a mended release. After either, it tries again at once.
  If the machine has less than its `memory_mib`, this window needs the rest, since its bids were taken on that promise. To stay on a small
  machine afterwards, lower `memory_mib` and deploy the rule again, which gives it [a smaller capacity](../docs/deployment.md#memory) and smaller batches.

Every command but `close` first waits until your control node is level with four others, and approves nothing before.

An approval of `deploy` goes by the rounds of all deployments together. Of two schedules or two limits that wait at the same time, the first to be enacted has the other declined.

## The entries of the log at a glance

| entry | signed by | the ledger accepts it if | effect |
| --- | --- | --- | --- |
| `Motion` | five or more, each on its administrator's word | five [approvals stand](../docs/protocol/governance.md#motions), it is new and next in its sequence, and its change is allowed | deploys or retires a program, names its successor, admits, limits or revokes bidders, lists auctions, or sets the schedule, the circuits, the number of shards or the protocol version. A new schedule [counts as a move](../docs/protocol/inputs.md#an-outage-moves-the-close) |
| `Epoch` | its participants, five at least | it is the next, and none of their control nodes has restarted since it was signed | fixes the commitments to new seeds |
| `Seal` | its author, with four acks | see [S6](../docs/protocol/inputs.md#the-close) | adds a book to the shard's inputs |
| `PartySeal` | one | see [R7](../docs/protocol/inputs.md#a-revoked-party) | lists sheets of a revoked party that may still count |
| `Account` | an account's keys, and for an application the registrar | see [AC1 and AC2](../docs/protocol/governance.md#accounts) | opens or changes accounts, admits their parties, or replaces their keys |
| `MoveClose` | three | see [O4](../docs/protocol/inputs.md#an-outage-moves-the-close) | moves the window's close, and deletes the seals of that window and of later ones |
| `Continuation` | one | it is for the first open window, stays within a seed epoch, and is the signer's first for that shard | a vote on [where preprocessing resumes](../docs/protocol/computing.md#unused-triples) |
| `Voucher` | five | its window is later than that of the shard's last | pins a shard's [voucher](../docs/protocol/computing.md#vouchers) |
| `Checkpoint` | five | its serial is the next | ends the consensus epoch, and calls for a [snapshot](../docs/protocol/recovery.md#checkpoints) |
| `Rotation` | a root key and the new key | see [Y1](../docs/protocol/governance.md#changing-the-roster) | asks for a key change |
| `KeyChange` | five | its serial is the next, and its key is new | retires a key, and ends the consensus epoch |
| `PostingsVote` | one | see [D4](../docs/protocol/inputs.md#loads) | a vote on a shard's postings |
| `PostingsPage` | nobody | three equal votes name its hash | with the last page, lists the next round's posted auctions |
| `Incarnation` | one | it has the next number. A control node's must also name the current data folder, or its successor | voids what the earlier incarnation signed and the log has not taken |
| `Release` | one | its serial is that operator's next | records what it can run, and may [raise versions](../docs/protocol/governance.md#releases) |
| `Seat` | one | it gives the next number to the data folder of the worker at one address | fences off the earlier folders at that address |
| `MirrorDrop` | one | it is of the current incarnation, and later than its signer's last | no [spare](../docs/protocol/recovery.md#a-spare) may go on from that mirror |
| `Evidence` | nobody | it [holds](../docs/protocol/computing.md#blame), against an operator that is not blamed yet | blames that operator |
