# One path and one planner for a poster's orders

## The problem
Independent tests found some thirty ways to have a party's last order ignored, or an answer about it be false, with no cheater. Three earlier rounds had mended such bugs one by one. Reading them side by side gave four causes:

1. Nothing tied a plan to its signature.
2. Rows were built from a copy of the load, before the request's turn.
3. A load's terms live in three places, and no one function wrote all of them.
4. A request's name was bound to what was signed, and each route looked it up differently.

## What was built
A route only says what was asked (`model/load_orders.rs`). `driver/ordering.rs` takes it through fixed steps, and `model/load_plan.rs` plans it without I/O. The client's signer checks the plan's basis (`bidding/basis.rs`, rule V8). No format changed: a sheet could always have both bids and rows, though no honest client had signed one.

f4d25702 has the paths that this replaces: `Bidder::post`, `change_terms` and its route's loop, `load_as_listed`, `repeat_of`, `request_for_drafts`, `send_again`, `check_not_overtaken` and `Client::earlier_post`.

## The options

| question | rejected | chosen |
| --- | --- | --- |
| How to stop a stale plan | A row that names the version which it replaces. It needs a new format, the ledger never sees a bid of terms, and it would refuse after the close what was called saved. | The signer refuses, and the order is planned again. |
| What makes a plan stale | Any new reservation. Each agent reserves in each window, so two devices could keep each other from signing. | An unseen sheet about the same slots or references, after reading again. Eight such attempts end in 412. |
| A device that is cut off | 503 for every order. | It signs if it has read its party's sheets under its present range. Each agent now does that once in each window. |
| A row that equals its live load | Signing it with what is left of the span. That uses quota, and is refused with an event if the load is won meanwhile. | Nothing is signed, and it counts as saved. |
| A withdrawal of terms beside a waiting row | One sheet, which a quota could refuse. | Two sheets, and 409 if the row cannot follow. |
| `withdraw-all` and changed terms | Leaving them out of the floor. A floor replaces whole sheets, so older terms would come back. | They are withdrawn, and then signed again. |
| A repeat in a later round | The name alone, or a rule that no name is ever used again. | The name and all that was asked. |

These were weighed by reading, and only the chosen ones were built.

## Wrong guesses
- The first version kept an order's turn until its receipts had come, so that a late one could be signed again in order. A correction then waits for slow receipts, and misses the close. The turn now ends with the signing, and a late order takes a new one.
- A late order was at first simply planned again. That plan has full knowledge, and still undoes what another device has saved since the first signing.
- Taking stock for a basis would draw half of a strict quota ahead in each single command. A basis only reserves versions.

## What it cost
The design was expected to make the agent smaller, and did not. Without tests, the agent went from 19,300 lines to 20,700, and the client from 20,000 to 20,500. The replaced paths were short because they left out cases: spans that are kept and compared, terms in a waiting row, restoring terms, names for every order, and references in an older form.

An agent that is awake asks the operators for its party's sheets once more in each window. A file of bids is checked for revived ones twice. A named request about loads writes two records to the journal.

The agent's processor time, in test builds on 8 crowded cores, with the two versions run in turn. The new one has this release's other changes too.

| | f4d25702 | now |
| --- | --- | --- |
| 50 single loads, 7 runs | 300 to 370 ms | 350 to 460 ms |
| a file of 232 loads, which fills the quota, 3 runs | 10 to 20 ms | 20 to 30 ms |
| that file again | 10 to 20 ms, and 422 | 10 to 20 ms, and 200 |

## What stays
- Two devices that change one reference within about a round trip can both get 200, and one change replaces the other whole.
- Another device knows a named repeat only in the first one's round.
- Restoring after `withdraw-all` or `disown` is a second signing. A kill between the two leaves it undone until the request is repeated.
