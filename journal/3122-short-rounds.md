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

## The period in the budget

Quotas were held to 60 s however short the period was. They are now held to the period from 10 s up. A shorter one is still taken for a trial's.

## Auctions in a small worker

With 1 GiB and 8 GiB of disk, `lane` had room for 3,685 auctions a round, and for 10,900 before postings became loads. The disk was the bound, not the memory: each posting now pays for four held loads and their cancellations, and auctions had a sixteenth of the disk.
The price is a true bound, so it stays. Under a posted rule auctions now have three sixteenths, which the bids can spare since terms no longer travel as bids.
