# Forecasting the wait

## The problem
`capacity` took 816 s with a second's delay, and missed its window with nobody faulty. `explain` had printed some 800 exchanges
all along, but not what that means in seconds. An author should hear of it before deploying.

## The model
The wait is the sum of three parts, in `engine::forecast`.

- **Hops**: those to agree, one for each exchange, and those to certify, each half a round trip.
- **Computing**: the time to send the opened bits to four living peers, or the time to compute on them, whichever is longer.
- **Delivery**: a mean auction's result, once for each of its bidders, shared among five operators' links.

The counts come from running a few made-up auctions in the clear. We did not try the simulator, which would be exact about hops but
needs a whole round's work and knows nothing of the processor.

## Against the circuits of two-input gates
The hops were counted from the protocol. The one constant for the processor was chosen so that `lane` on one machine came to about 0.3 s.
Nothing else was fitted. The measurements are older ones, with two operators dead or none, and with bidders not delayed.

| | forecast | measured |
| --- | --- | --- |
| `lane`, 60 ms | 2.71 s | 2.7 s |
| `capacity` and `market`, 60 ms | 28.4 s and 27.2 s | 25 to 35 s |
| `tender`, 60 ms | 2.11 s, of which 1.3 s is delivery | 2 s |
| `capacity`, a second each way | 820 s | 816 s, but for 125 auctions |

The last agreement is partly luck: the forecast is for 2,000 auctions. The sample's largest auction has three times the mean's bids and a
real round's has many more, so the forecast had 61 exchanges for `lane` where a run had 64.
