# Two cheaters that withhold other answers, beside one dead operator (finding 230, open)

## How it showed
A developer who mended [finding 187](487-cheaters-that-grant-nothing.md) went through all that a process waits for before it signs, and the simulator confirmed the last two rows below. The first is by a reading. One operator is away, and two cheaters say that they are able.
They withhold one of these, the process cannot sign, no close moves, and its bid is refused as late.

| what they withhold | it takes | who needs it |
| --- | --- | --- |
| The first calendar | five operators | an agent that starts, and every `bulkhead bidder` command. The library signs without it |
| The party's own sheets | five operators | a process in a round that was open when it started, or in which another has reserved |
| Pad keys | three holders of each seed. One seed has only two that are honest and up | a folder, once in each seed epoch |

An agent that has its pad keys, in a round that opened after it started, needs none of them. No saved bid is lost, and nothing wrong is reported.

By a reading, there is a fourth and narrower way. Cheaters may have kept the log's last entries from all but the operator that is now away. If another process of the party has asked for a range at that height, an appeal must go above it, and no honest worker that is up can heed that.

## Why it is open
No mend was built. These were weighed:

| way | what stands against it |
| --- | --- |
| Appeal for pad keys too | A worker must not read another's keys, so it cannot tell an answer from rubbish. And two honest holders against two cheaters leave the bidder no way to choose |
| Derive pad keys by key agreement, as output keys are | It needs only three operators. But the identity key and the public record would again open every old bid, which was finding 59 |
| Sign without the party's sheets, and read them before the verdict | This looks sound. A bid could then be contested by a version that a caller gave, where now it stands. It helps no command until the calendar is mended too |
| Believe a first calendar from fewer than five | Cheaters and an operator that is behind could show an old close. A process could bid under it without believing it, but every command would have to tell those apart |

## The tests
In the lab's `outages`, `two_cheaters_that_give_no_pad_keys_beside_one_dead_operator_cost_no_bid` and the one after it are expected to fail.
