# Short rounds: parties that doze, and what a round costs

An urgent load should be awarded within half a minute, so rounds must be 10 s long all day. Every party used to read every round's results, get a calendar, and get ready for the next two.

## Who hears of a round

| option | against it |
| --- | --- |
| Skip empty rounds in the ledger | It helps only at night. By day a round has loads, and still concerns few |
| Have idle agents disconnect and poll | A standing bid must see a load within one round, so it would poll every round |
| Push each party's part of the listing | Seven copies of a page for brokers, and a second way to believe a listing |
| **Gateways keep a filter, and wake the party** | State for each link, and a look into the index for each that dozes when a listing has auctions |

A wake-up is only a hint. Three are needed, so that cheaters cannot keep a market awake, and five honest operators send them. What a party has won it still learns from its news, which it reads on waking, and after ten minutes at the latest.

## Only the changes of a listing

A load that lasts runs again and again, and a broker fetched all of its parameters each time.

| option | against it |
| --- | --- |
| Send the difference from the last round's page | The ledger may have forgotten that round, and a load that runs every sixth round is never in it |
| Leave out the loads up to an id that the client names | A load that was posted ahead has a low id and is new. Each asker would need a page of its own |
| **An outline of ids, and the rest by number** | One more round trip if there is a new load |

The outline is the same for all askers, and the whole page is checked by its hash as before. With 1,000 loads of which ten change, a test holds the bytes to a tenth of the page's. It grows with the gaps among the ids, by about four bytes each.

## What a round costs

`benchmarks/day.py --scale 0.05 --idle 500 --rounds 120 --day 40 --seed 2` ran for 20 minutes in the test profile, on four cores of a machine that was overloaded. It has 1,000 parties, 60 ms and two dead operators, and was made before outlines.
All 10,242 results were right, and none of 14,404 rows was refused. From the close to the next listing took 2.7 s at p99.
At scale 0.1 on six such cores it took 4.0 s, in the burst, where the target is 3 s. Neither Region's whole flow nor a whole hour has been run.

| for one round | at night | at the top of the wave |
| --- | --- | --- |
| a worker | 180 ms | 750 to 800 ms, for 130 parties that woke |
| a control node | 160 ms | 180 ms |
| an idle agent | 6 ms, and about one read or write | the same |

An idle agent that was awake took 22 ms and 32 reads and writes. So the largest cost is now the party that wakes: about 4 ms at each worker, spread over a dozen small questions with no hot spot. That has not been cut.

| after day | 1 | 2 | 3 |
| --- | --- | --- | --- |
| a worker's MiB, and its files and folders | 86, 73 | 80, 129 | 96, 129 |
| a control node's | 26, 19 | 29, 23 | 30, 23 |
| an idle agent's | 12, 12 | 12, 12 | 12, 12 |

A worker's memory moved between 65 and 103 MiB from the second day on. Twenty minutes cannot tell that from a slow creep, so [1462](bugs/1462-what-only-grows.md) stays open.

## The period in the budget

Quotas were held to 60 s however short the period was. They are now held to the period from 10 s up. A shorter one is still taken for a trial's.

## Auctions in a small worker

With 1 GiB and 8 GiB of disk, `lane` had room for 3,685 auctions a round, and for 10,900 before postings became loads. The disk was the bound, not the memory: each posting now pays for four held loads and their cancellations, and auctions had a sixteenth of the disk.
The price is a true bound, so it stays. Under a posted rule auctions now have three sixteenths, which the bids can spare since terms no longer travel as bids.
