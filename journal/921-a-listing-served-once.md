# A listing that is served once, and parties that follow a part of it

## The problem
Each carrier fetched the whole listing, and every operator copied and hashed it anew for each. A model of a national market counted 41 GB and 440 CPU-seconds an operator for one round.

## Options
| | |
| --- | --- |
| The rule names one parameter, which sorts auctions into buckets. Operators push each bucket's length and hash | Lost. It changes the language and every rule's hash, and deployed rules gain nothing. Pushes need state for each link, and a rule for lengths that three operators have reached |
| **A filter in today's `Selection`**, and a cache of pages | Chosen. Three equal hashes of a fixed range already rule out a forged or hidden auction, so no new argument is needed |
| A union of any conjunctions | Lost. 256 of them could each pass over 50,000 auctions. With one set of values for each parameter, a request costs one pass at most |

A gateway indexes a word when it is first asked about, and starts from the word that allows the fewest auctions. It keeps 16 MiB of encoded pages by the selection's name. Pages with fixed boundaries were the first
idea, but a bound on bytes does the same against a flood of ranges, and whoever misses pays. A page that names the asker is never kept, since its name does not say who asked.

A filtered page also has the first auction of each group in it. Otherwise a client would take the first that it follows for the one that takes the group's inputs.

## What went wrong
The agent listed that first auction, and so standing bids went to it. An independent check saw a carrier win a load that it did not follow, in four rounds of four. That is mended.

## Not done
Its own gain was not timed. By count, a carrier that follows ten of `lane`'s 2,700 distances gets about 185 of 50,000 auctions. A client still asks every second for a round that has not opened, and an open board asks for the count every 15 s.
