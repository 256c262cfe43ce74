# A late bid counted through an operator that missed a close by hand (finding 121)

## How it showed
A window had no clock. One honest operator was down or cut off when the administrators closed it, and two cheaters acked no seal, so the log showed none.
Five minutes later the operator signed the third sighting of a new sheet, which counted.

## The cause
A sighting said that its signer had not heard of a close. With a clock that is enough. A close by hand is only a message, which may never come.

## The mend
- **A roll call.** In a window that has no clock, an operator signs a sighting only once four peers have said that they take bids, in answer to a question that it put after the sheet came.
  So a sheet does not count if it is made after three honest operators have closed. That is also the moment from which no sheet can be saved, and [the protocol](../../docs/protocol/inputs.md#the-close) calls it the close.
- **Recovery** in such a window ends only once the worker has closed, or four peers have said that they have not. So operators that restart in turn do not open it again.
- **`admin close`** printed "closing" as soon as five control nodes had answered, though they forget that in a restart. It now prints "closed" only when the log has fixed the window.
  With `--round` it does not wait, and prints "asked to close".

To ask for five sightings would do the same with one hop for three. But a new schedule can give an open window a clock or take it away, and operators that differ on how many
sightings a sheet needs would refuse each other's books. The roll call is the signer's own affair, so books, journals and the proof that no saved sheet is lost stay as they were.

## The tests
In the intake, `nor_through_one_that_was_cut_off_then` and `nor_through_two_that_stay_cut_off_whatever_the_cheaters_answer` fail without the roll call, which is the planted bug `no-roll-call`.
`nor_can_they_through_operators_that_were_down_when_a_window_was_closed_by_hand` shows the restarts. The two random tests in `sightings` run without a clock, and so show that roll calls lose no saved sheet.

The model of receipts has a third search, with no clock, one fault, and any operator missing the close. It finds a late sheet if a peer that has closed answers a roll call.

## What it cost
Only windows that have no clock pay, and nothing changes on disk.
- A receipt takes two more hops, and each group of sheets twelve more short messages at each operator. There are two new messages between counterparts, and a report has one more field.
- While fewer than five operators take bids and answer, no sheet is sighted. None could be saved then either, but one that three had taken used to count. If the window is closed in that state, it is now refused as late.
- While a window is closed at some operators only, so that fewer than five are open and up, a worker that restarts waits for the close.

## A window with a clock that is closed early
It has no roll call. An operator that misses the early close can sign until the close that bidders were told, so no bid counts that is later than anyone was allowed, and none that is made after `admin close` has printed "closed".
[No rule](../../docs/protocol/arguments.md#a-late-bid-does-not-count) can do more and still count a timely sheet that three honest operators took. To give that up would let two cheaters and one dead operator have any bid refused, in every window.
