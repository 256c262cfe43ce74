# Arguments beside the rules

[The protocol](../docs/protocol.md) keeps its rules, and [the arguments for the five promises](../docs/protocol/arguments.md). This entry has the reasoning that stood between the rules and in the threat model,
word for word: why versions and appeals work, why cheaters gain little from an outage or an upgrade, and where no rule could do better. [Entry 1225](1225-a-shorter-reference.md) says why it moved.

## Versions stay in order

On the quorums of two reservations (V1 to V6):

Two such quorums share an honest operator. Either it remembers the earlier number, or it has started since, at a greater height. If the later process hears
a predecessor of the worker that granted the earlier number, an honest peer shows that it has ended. So a later reservation's
versions are above every earlier one's, and no clock has a part in it. A process that misses the news of V4 learns of it under V5, by the same argument.

That operator may since have lost its disk. Five grants are like five receipts, so [the argument for saved sheets](../docs/protocol/arguments.md#a-saved-bid-is-never-lost) shows that it has the grant again once it has recovered the window, and it answers nothing before.
A window that opened after its start needs no recovery, since by V2 every grant for it carries that start. If recovery ended because the window was agreed, the bidder reads its sheets afterwards, and five operators show every sheet that can count.

## Appeals

**Ranges stay in order.** Take two ranges of different processes that serve one window, of which the second was asked for after the first was granted. Their quorums share an honest operator, and as under V3 it does not answer the second from an incarnation that has been replaced.
If it granted the second under V2, it remembers the first or has started above its height, since A3 too grants no height beyond its ledger. If it granted the second under A3, it knew of the first or of a higher one: it had synced it, and W3 brings it back to an old disk. The exception is a window that is agreed, where no new sheet counts.
So the second is higher. A grant under A3 is kept like any other, so V5 finds it.

**A bidder gets its range, or the close moves.** That holds if it still appeals in the rush. An early appeal gets a range if five operators grant it to some worker, and moves no close. Two cheaters cannot refute an outage without an honest worker that stayed in touch. If the bidder's appeal has reached that worker, then by A4 the worker had a ruling within 2 s of opening it, or within 4 s and at least 2 s before the close. The bidder needs no second worker's word for that, so it does not matter
to whom the cheaters grant. The ruling is a range, or else a higher number that another of the party's processes has really signed, and there are only so many of those. Cheaters have no other answer, since neither a start nor a height is an excuse.

**Nobody can move a close by appealing** while five honest operators are up, and answer each other within 2 s with their ledgers level. An answer may wait for two syncs. An open appeal has its party's signature and a height that an honest ledger has, so each of the five answers it. Either one shows a rival, which the asker checks just as it did, or all five grant.
Their grants stand together whatever the cheaters' say. A2 bounds the work, however many parties appeal.

For the calendar and the pad keys (A5 and A6):

Any five operators have three holders of each seed, so the agreed hashes are true. The hashes are of 128-bit keys, under the party and the nonce, and open nothing. So the bidder gets its facts or the close moves, as above.
Five honest operators that have level ledgers and the round's seeds always make a ruling, so such an appeal moves no close among them either.

**Terms have no such promise**, since they belong to the next round, where an appeal is early.

**Nor has a round that is closed by hand**, and it cannot have one while each operator closes on its own administrator's word. Let one operator be away and two cheaters be silent, and let all three come back closed. That run looks the same as one in which
those three are honest and had closed before the bid was made, and two of the other four cheat. There the bid [must not count](../docs/protocol/arguments.md#a-late-bid-does-not-count). So it cannot count here, with a range or without.

The last thing that a process waits for is its own sheets, and it can sign without them (V4). Ranges alone keep the versions that processes choose in order. The reading only finds a version that a caller gave, and V5 makes up for it before any verdict.

## No rule keeps out every late bid

A window with a clock has no roll call, and there an operator that misses an early close by hand can sign until the close that bidders were told. No rule can
prevent that and also count every timely sheet that three honest operators took. To the two other honest ones, whose counterparts are slow, such a sheet looks
just like one that two cheaters and that operator took late. With a roll call there, two cheaters and one operator that is down could have any bid refused.

**What no rule can prevent.** Cheaters can still decide after the close on a sheet that an honest operator took in time. Call the operators
p, q, r, c, d, u and v. Take two runs in which p and q are honest, and are cut off from the close on. In both, p has taken the sheet, u and v
are honest and never got it, and r's messages are slow.

- In the first, r is honest, and c and d cheat. The sheet is saved by p, q, r, c and d. Then c and d seal books without it, and d acts as if
  it had never seen it. Only r's book has the sheet, with the sightings of p, r and c.
- In the second, r and c cheat, and d is honest and never got the sheet. Nobody has given a receipt. The cheaters wait for news. If it is good,
  they send just what r and c sent in the first run. Otherwise r seals a book without the sheet.

To u and v the first run and the second with good news are the same. They cannot wait for p and q, who may be dead, and in the first run the
sheet must count. So in the second it counts at the cheaters' choice. What sightings do is to fix the sheets among which they can choose before
the close, and to bound them: one quota for each incarnation of each honest operator. S7 ends the choice of a book about a second after the
close, unless an honest operator is slow or down.

## No rule goes on by itself after every power cut

Operators that have rebooted go on by themselves only if five others have caught up, or if all seven answer. So rounds wait for `bulkhead vouch` if only five or six are back, if one reboots
while two are away, or if all seven are back and one of them cheats by keeping its answer to itself. Nothing is lost meanwhile.

No rule can do better. The others cannot tell this from a past in which some of them were put back on backups, and the missing operator is honest, slow, and the only one that still has a saved bid.
`status` and a metric [say who waits, and what to type](../docs/runbook.md#after-a-power-cut). The tests are `verify/scenarios/120-five-back-from-a-power-cut.sh`, and
`after_a_power_cut_one_cheater_makes_the_others_ask_for_their_administrators_word` in `intake`.

## No rule lets four operators take a bid, or takes an approval back from a node that is cut off

While one operator is away, two cheaters that grant no versions to anybody can keep a bidder from signing until the rush, when the close moves if they go on. In a round that is closed by hand
they can do so throughout. The bidder is told that nothing was sent. To take a bid on the word of four operators would let in late ones, since two of the four may be the cheaters.
The test is `a_bid_in_a_round_that_is_closed_by_hand_needs_no_grant_of_the_cheaters` in `intake`.

An approval ends when the log records a restart of its control node, or after 100 rounds. Until then the peers hold the signature, and a motion may be enacted with it. To them a node that is
cut off looks the same whether or not it has restarted. The test is `a_restart_takes_an_approval_back_even_while_the_node_is_cut_off` in `control`.

## Why cheaters gain so little from an outage

- **A close that bidders are told is true.** All bidders have the same. A move deletes the seals of every shard, so those who had sealed take bids again.
  The log takes no move from a shard that has a seal, and no sheet gets a verdict until every shard has five.
- **Two cheaters cannot deny an outage.** That takes an honest operator that was in touch throughout, or has sealed. While one is in touch, three
  honest operators take bids. They book them as soon as they hear each other, if need be in the second for which their seals then wait, and any five seals include one of their books.
  That holds for a sheet that is signed. A bidder to which they grant no versions [appeals](../docs/protocol/inputs.md#appeals), and in the rush then has its range within about 2 s (4 s if all seven are up and the close is not near), or the close moves. An earlier appeal moves no close, so it fails if they grant the workers nothing either.
  The same goes for the calendar and the pad keys, and a process signs without its own sheets. By a count of the waits, they can still delay the first bid of a new process on an empty folder by about 8 s, and move no close.
- **Nor can they pass an outage off as late results.** That too takes an honest operator that was in touch throughout. They can do the opposite, which puts off the next round by one least time.
- **Nor can they make one up** while three honest operators deny it within 3 s, in every shard. With one honest operator down, or unable to take bids for want of its disk or of the log, they can cause a real one, by falling silent.
- **They cannot choose the new close.** It is the latest of three proposals that lie within 5 s of each other. An operator whose clock is over 5 s ahead of
  the third latest of its peers' goes by that one, both to propose and to close. So two cheaters add 5 s at most, or 10 s with one honest clock that is wrong.
- Each time that the log is slow to take a move, the next proposal allows it more time, and never over twice as long as it has just taken. So cheaters who can stall the log can add that much.
- A close moves as often as there are outages, until each shard has taken bids for three least times in all past the scheduled close. Only the time in or just before a rush counts.
- If only three operators report an outage, and one's clock is over 5 s slow, their proposals make no move. They then seal after three least times.
- Past the close that its ledger shows, an operator that waits for a move gives no receipts.
- **A new schedule counts as a move**, so it voids the seals of each window that has none in the log. The log refuses a schedule that would put off the close of any other.
- **One weak shard moves everybody's close.** So the promises that cheaters cannot make up an outage, and have [about a second](../docs/threat-model.md#two-cheaters-can-choose-late-among-bids-that-were-made-in-time) to take a late bid
  (P25 and P26 of `verify/promises.md`), need five prompt honest workers in *every* shard. Two cheaters need one honest report, from a shard that has no seal. While one honest worker is down,
  they can hold up its shard, wait for news from outside, and then open the window again for everybody. They learn no price, since nothing is computed until the window is agreed, and their friends get no time that their rivals lack.
  They can keep a window open for three least times, and as much again for each further shard in which an honest worker is down. They could stall such a shard for ever in any case.
- Without cheaters, dead workers move nothing unless three serve the same shard. One overloaded shard moves the close too, and verdicts on late sheets wait for the slowest shard.
- Operators do not see an outage between themselves and the bidders. An operator whose clock is slow has not reached the rush, and so denies an outage in it.
- A seal that is not yet in the log dies with its process, and the operator seals anew. If five operators lose power within half a second
  after the close, they cannot tell that from losing it just before, and the close moves.

## Why two releases cannot share a mask

A software release's code for building Boolean circuits decides which gate takes which mask. If one honest operator put a mask on another value than its peers did, or than it did itself before a
restart, two cheaters could read the difference. A retuned constant is enough for that, and changes no result. So:

- Each build works out a hash for each of its two versions of the circuits. Nobody declares two builds equal. The hash covers every token of the code that assigns masks, as that version
  runs it, but no comment or test. It also covers *transcripts*, which each process makes at its start: every gate's inputs in four sample rules, with narrow gates and with wide ones.
- The ledger names one such hash, and one round trip and bandwidth to tune the circuits for, for each round. Every change raises a *serial*, a return too.
  It takes a motion, or all seven operators' word that they have both hashes. So two liars can neither leave an honest operator behind nor bring old circuits back.
- A worker computes only if it has that hash. Otherwise it sends no share and no product, and so cannot be blamed.
- A worker opens a layer only if four peers' shares agree with its own. So one that computes something else all the same sends no further layer.
- The serial is in the name from which every mask of a gate, a product or a proof is derived, and in all that is signed about them. A frame of another
  serial is dropped on arrival.

The hash leaves out rustc and the libraries, or no update of theirs could be rolled out. Transcripts show what those change only on the paths that the samples take. So the circuits
use no order that the standard library leaves open, and a test refuses unstable sorts by key. Code that decides which bids count is left out too. It decides results, so it changes only with the protocol version.

A window whose record is not stored is computed under its round's latest serial, perhaps for the second time. The pads on private outputs and on kept state are then the
same, since bidders must be able to open them and a window may have only one certified result. That is safe because they cover the same values: draws of `random`
follow from the auction, the statement, the turn and the row, and nothing that is certified depends on circuits. That includes what absent values
hold, since a carry to a later stage of the same round may contain them. Outputs and state never do. Tests check that for every example, for random programs and for random source rules. The hash cannot enforce it: if five administrators move a half-computed window to a release that computes a private output *differently*,
the cheaters learn the XOR of its two values.
