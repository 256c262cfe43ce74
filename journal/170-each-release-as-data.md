# Each release as data

## The problem
An independent attack found programs for which `explain` said something false. A board of prices per mile was "`offers.transit`, exactly as it was
sent", because two lists were compared by their lengths. A Broker that got the price was left out, because two parties with one name were merged as
text. "You get your own bids" and "you get everyone's" had the same report. Two claims through one helper were listed as one.

The cause was common to all: sentences were put together straight from labels and names, so there was nothing that a test could hold against a run.
Only the list of who can sway a release was data, and the attack found nothing false in that.

## The options
- **Mend each sentence.** Three of the four take a few lines. But comparing the sets in place of their lengths still calls "its own price, and the
  total of all prices" a price exactly as it was sent, and listing each call still merges two claims through one closure.
- **Read "whose" from the value's label**, which says `each` or `all of Carrier`. A label joins all that flows into a value. It cannot tell "its own loads
  and everyone's prices" from the reverse.
- **Follow each secret on its own along the checker's flows**, carrying its sender across each body and sort as the checker does. This was chosen
  (`labels::provenance`). The same graph, walked backwards through copies only, says whom a computed party can be, and which parts are a bid's own bits.

A `Release` now holds `recipients`, `secrets` and `as_sent`, and its sentences are made from those. The searches have two million steps in each
direction. After that a secret counts as reaching everything, and a party as being anyone.

## The test
`random_programs/releases.rs` records all that a run of the interpreter hands over, and to which real parties. Everyone who gets a value must be among
the recipients. A part that is "as sent" must hold only words that were sent. Then it changes one field of one bid, and looks at what differs up to the first difference that
everyone sees: each such release must list that field, and may call it "the recipient's own" only if the sender is a recipient.

It runs on the examples, the misleading programs and 150 random ones. Once, on 2,000 random programs, it checked 63,905 changed releases and found
nothing false. Seven faults were planted in the report by hand, and it caught all. Three of them it caught only on the programs that were written by hand: two parties' bids
meeting in one value, the zero of `party`, and two recipients with one name. So the generator is weak there.

## Siblings that new programs showed
| a program that | was reported as |
| --- | --- |
| releases each price to every sender, in two nested maps | a release to "the bid's sender" |
| sends all prices to `offers[1000].sender`, where the first role is the Broker | a release to `winner` |
| has a parameter `winner` of the role Broker | a release to `winner` |
| publishes the prices through a `filter` | only "worked out from" them |
| calls one helper twice from another, for the shipper and for the Broker | one release of both values to both |
| names one bit of a release, and leaves all the prices beside it unnamed | a release of that bit's name |

A claim after `endorse` also took effect, though the reference said that it does not. Now it has none.

## Wrong guesses, and what is left
- We expected the honest receipt to be "the recipient's own" at once. It was not: `declassify` compacts a table by a sort, and fetches each row's own
  list by its old index, which to the checker mixes rows. The search now knows that such an index went through the same sort.
- The zero of `party` is a real party, and optionals are zeroed all the time. For tables we can show that the zero goes to nobody. For a winner that
  may be absent we cannot, so `budget`, whose first role is the Buyer, says that its winner "can be any Carrier or the party `Buyer`". That is a true bound, but not a tight one.
- Listing each chain of calls makes a hostile report longer. For 8,192 releases of 1,280 fields it grew from 0.2 MB to 7 MB, and took 4.7 s in a debug build.
- The report says from which secrets a release follows, not how much it tells of them. `price + 0` is not seen to be the price.
