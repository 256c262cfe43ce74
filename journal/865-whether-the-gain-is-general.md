# Whether the gain is general

## Two rules that nothing was tuned on
An independent check wrote `pooled_truck` and `routing_guide` from the language's manual, before it read the engine. These are their first counts, at 60 ms and 1 Gbit/s, against the engine of 5a4d5fe7.

| exchanges; products in millions | 20 auctions of 20 bids, before | untuned | 2,000 of 200, before | untuned |
| --- | --- | --- | --- | --- |
| `pooled_truck`: sums under three thresholds | 26; 0.9 | 24; 0.7 | 36; 207 | 34; 195 |
| `routing_guide`: three minima in a row | 48; 1.8 | 46; 1.6 | 82; 555 | 80; 518 |

**Each gained two exchanges, or 2 to 8%.** The rules that the engine was tuned on gained 23 to 40%.
