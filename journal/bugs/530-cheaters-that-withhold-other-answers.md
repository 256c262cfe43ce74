# Two cheaters that withhold other answers, beside one dead operator (finding 230)

## How it showed
A developer who mended [finding 187](487-cheaters-that-grant-nothing.md) went through all that a process waits for before it signs, and the simulator confirmed it. One operator is away, and two cheaters say that they are able.
They withhold one of these, the process cannot sign, no close moves, and its bid is refused as late. That breaks P24: two cheaters deny an outage.

| what they withhold | it takes | who needs it |
| --- | --- | --- |
| The first calendar | five operators | an agent that starts, and every `bulkhead bidder` command |
| The party's own sheets | five operators | a process in a round that was open when it started, or in which another has reserved |
| Pad keys | three holders of each seed. One seed has only two that are honest and up | a folder, once in each seed epoch |

## The cause
Each wait needed a cheater's help, and only the bidder saw it refused.

## The mend
**The calendar and the pad keys** have an appeal of their own, in the queue and under the rule A4 that ranges have: A5 and A6 of [the protocol](../../docs/protocol/inputs.md#appeals). Each operator signs the hash of its calendar, and of each of the
party's pad keys that it holds. A worker can tell whether five such answers agree without reading any key. With five, the bidder has a fresh calendar, and can tell a true key from a false one, so one holder of each is enough.
Without five for 2 s the worker is out of touch.

**The party's own sheets** are waited for for half a second. The process then signs, marks the sheet as *unread* on its disk, and reads them before the verdict.

**A fourth way** was found by a reading, and has only a unit test. Cheaters keep the log's last entries from all but one operator, a process asks for a range at that height, and that operator goes away. The party's next process must appeal
above that range, and no honest worker that is up can heed it. So V1 now heeds a start only if four operators have reached it, as A1 did. `an_appeal_heeds_no_start_that_only_cheaters_and_one_other_have_reached` in `protocol` asks that of both.

| what lost | why |
| --- | --- |
| Put the hashes into the grant of a range | A command that only reads would have to reserve, and so contest the bids of its party's agent |
| Derive pad keys by key agreement, as output keys are | The identity key and the public record would again open every old bid, which was finding 59 |
| Derive them with a verifiable random function | It needs no appeal. But it is new cryptography under every bid, and does nothing for the calendar |
| Believe a first calendar from fewer than five | Two cheaters and two operators that are behind could show an old close |

## What it cost
- A request, a reply, two notes, a signed statement, and one more origin of a sheet in a bidder's journal. The format stays 11.
- An appeal costs each worker up to seven signatures made and seven checked, and no sync.
- A worker that lacks a round's seeds cannot answer, so it counts as unable while such an appeal is open.
- Cheaters can make each of a new process's three appeals take about 2.5 s without moving the close. While they withhold its sheets, a process waits half a second for each reading. At first every call did, with a reading of its own, which was [finding 298](598-a-reading-that-was-never-remembered.md).
- A sheet that is signed unread is contested by a version above 65,535 that a caller of `Client::replay` gave, where it used to go above it. On a line so slow that a reading takes over half a second, the sheets are read again for the verdict.

To list a party's bids still takes five operators, and so does a verdict. Both come once the seventh is back, and the bid counts meanwhile.

## The tests
In the lab's `outages`, `two_cheaters_that_give_no_pad_keys_beside_one_dead_operator_cost_no_bid` and the one after it were expected to fail, and now pass as they were written. The two after those have cheaters that withhold everything from the bidders,
and answer no worker, or one alone. The client's `withheld` has the calendar, forged and replayed rulings, two false keys against two true ones, many calls at once, and an unread sheet across a restart.
The intake's `appeals` has six useless answers, each of which moves the close beside a dead operator, and none of which does among five honest ones.
The planted bugs `pad-key-hash-unchecked` and `unread-sheet-saved` take out the two checks that keep a result right.
