# A cap on wins that rounds cannot overrun

A standing bid is placed by the party's own agent in every round, until it has won so many auctions. The next round opens before the last one's results are in, and a party may be killed or
restored from a backup at any moment. Counting only known wins would let a cap of 3 win 3 in each of two rounds.

| option | for | against |
| --- | --- | --- |
| Bid on every match, and stop once the cap is passed | The best chance to win | One round can overrun it by hundreds |
| Bid on every match, and pass what is left of the cap to the rule's limit on trucks | The same chance, with no overrun | The agent would have to know what an input means. There is one limit for a round, and a cap for each lane |
| Write each placed bid to a ledger first, and free it when its result is in | It can bid while results are late | A second record of what the sheets already say. An old disk has an old ledger, and bids again |
| **Count every open bid within the limits as won, and place nothing until all earlier rounds are counted** | Two numbers of state, written together. The sheets come back from the operators after a lost disk | A cap of 3 holds 3 bids at a time. Late results delay the bids |

We chose the last. Results take seconds and a round ten minutes, so the wait costs little. The ledger was the first design, and was dropped on paper for the old disk.

Without a ledger the agent cannot tell its own bids from those made by hand, so the cap is on everything won within the limits. That is also what a dispatcher means by "three loads to Ohio".
It follows that two standing bids that cover one auction must both have room, and that limits cannot be changed under a count.

Auctions are drawn at random from the matches. In the listing's order, all carriers on a lane would meet in its first few auctions.

A win is an output of type `party` that names the party, or a `bool` that it chooses. An output that cannot be read counts as a win, and a missing file of results fills the cap.

What is left: a sheet that was never saved, and that a restored disk has forgotten, may still be brought out by a cheating operator. The agent cannot know of it. Its bids were within the cap when they were signed,
but may have been placed again elsewhere.

`a_cap_on_wins_outlasts_crashes_and_an_old_disk` runs this on a cluster.
