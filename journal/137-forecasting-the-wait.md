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

## Against wide gates
The model stayed. Its hops became five to agree and one to certify, and delivery became a bidder's own part from three operators.
These are single runs of small rounds, on a machine with five times as many busy threads as cores, or more. They are upper bounds, not a calibration.

| | forecast | measured | exchanges, forecast and measured |
| --- | --- | --- | --- |
| `lane`, 200 auctions, 600 ms, two dead | 8.2 s | 10.4 s | 21, 22 |
| `lane`, 100 auctions, 60 ms, a stalled leader | 0.89 s, without the stall | 1.38 s, of which about 0.2 s is the stall | 21, 22 |
| `tender`, 200 auctions, 60 ms at 100 Mbit/s, two dead | 1.02 s | 1.64 s | 1, 1 |

All three forecasts are low, and only the first is within 30%. In that run the 22 exchanges took 8.3 s where their hops account for 6.6 s.
Starved processors would do that, and so would a pool that lacked some template. We did not find out which.
An earlier run of `capacity` with 50 auctions took 17 s against a forecast of 5 s, and used 227 million products where the estimate had 133.
So the forecast is only as good as the pool.

## Over all the examples
`benchmarks/depth.py` sets these estimates beside those of d88db87, at 60 ms. Over 26 programs the median of exchanges fell 2.76 times,
opened bits rose by 9%, and products rose about 6.7 times. `lane` went from 61 exchanges to 21, and `capacity` from 819 to 156.

## On a quiet machine
Later, with folded openings counted, against full rounds at 60 ms. The forecast is for two dead. Only `lane` was timed so, and the others with two lying.

| | forecast | measured |
| --- | --- | --- |
| `lane` | 1.12 s | 1.22 s |
| `capacity` | 8.6 s | 9.3 s |
| `market` | 8.8 s | 11.8 s |
| `tender` | 0.79 s | 1.01 s |
