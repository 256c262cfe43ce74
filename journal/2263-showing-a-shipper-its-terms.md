# Showing a shipper its terms, now that the exchange holds its loads

## The problem

The agent used to keep each load with its terms, so the page could show them. Once the exchange held the loads, no list had terms, and no operator can tell them.
The page then made a shipper type its reserve again for every change. Several browser tests had been loosened to allow that, and one no longer checked that an open form keeps a colleague's amendment.

## Options

| option | why not, or why |
| --- | --- |
| The page remembers what it has sent | Lost at a reload, and blind to files, commands and colleagues |
| The store keeps each load's terms | A second owner of the fact. It must catch amendments that come as plain bids, and 50,000 loads would double in the snapshot |
| The workers give terms back under the poster's pad | The only way that is right on every device. It is a new release of a secret, so it needs a model and a protocol change. Not built |
| **Read them from the folder's own sheets, on request** | Chosen. Nothing new is stored but the round and version of a load's row |

`driver/terms.rs` takes the row's values, and applies the amendments of each round since. What is settled stays in memory, so a lasting load has each round read once in a process.
It is behind `inputs=true`, since a list of 1,000 loads from as many rounds would read as many journals. Its cost was not measured.

Terms that another folder has sealed are null. At first a folder that was off for the round in which another amended them showed the earlier ones.
It now takes back the party's sheets of each round since its own values, 16 rounds at a time, and gives null if it cannot. A folder that has sealed nothing of a load asks for nothing.
Rounds without a sheet are remembered only in memory, since a page for each would make an open board's folder grow with every round.

## What else reading the port and running it found

- The OpenAPI file named a schema that it lacked, so no client could be generated from it.
- A carrier's file that undid a withdrawal was asked about before its preview, since the port had dropped a flag of the dry run.
- A phone whose link had just died could not cancel a load: the agent waited for the operators before it signed, and then gave up. A cancellation of live loads now waits 5 s at most.
- `up` could not start a migrated trial, since this release prices the same rule otherwise.
- A changed load's row showed its new details as "open as auction N", while that auction had the old ones. A load now has `change_requested`.
- The form looked a reference up in its own folder only, and took a failed look-up for a free reference. It could then replace another device's load unasked.
- With a column for terms, *Status* left a screen of 1,280 px. A load's rounds moved into that cell, which now stays in sight.
- At 390 px a fixed height cut off the mark "saved" of an answer. The test for cut-off cells had looked at widths only.

## A bid that cannot win

The page knows no rule. In freight.bh the carrier's own client works out `suits_load`, but nothing says that a false claim loses, and in another rule it need not.
So the page compares a field with the one parameter of the same kind, says what it sees, and blocks nothing. A question was rejected: a reefer for a van's load is common, and would be asked about every time.
A standing bid still spends its cap on such loads. The cure is a statement in the rule, which the agent could evaluate before it bids.

## Left open on the pages

[A later entry](3121-standing-bids-that-fit-and-come-back.md) has ended 2153 and 2155. The others have no test yet.

- A bid that cannot win gets a warning and no question, and a standing bid still spends its cap on such loads (finding 2153). The cure needs the rule to state what makes a bid eligible.
- Another device's yes and no to an offer look alike (2154).
- Standing bids do not come back after a recovery (2155).
