# No quota loses a saved sheet

## The problem

An operator that recovered added its peers' books to its own, up to seven quotas of each party, and dropped the rest.
[Journal 01](01-books-instead-of-chains.md) knew that a party's own saved sheet could be among the rest, and judged that
harmless. But five receipts must be proof against the operators, whatever else their holder has signed.

Two new tests lost a saved sheet. In each, cheaters show every operator that recovers a book with seven quotas of fresh
sheets, while the honest signers lose their disks in turn.

## Why a larger limit does not mend it

An operator hears five peers, and only one of them need be an honest holder of the saved sheet. So it cannot tell that
sheet from one that a cheater made it fetch, and must keep both. Its book is then longer than any book that it accepted,
and the next operator to recover must accept that one. No constant is enough.

## Options

Only the last was built. The others failed on paper.

| mend | against it |
| --- | --- |
| A limit that grows with the restarts in the log | A cheater restarts at will, and so picks the limit |
| Signed provenance for each sheet in a book | A cheater has a new quota in each life too. It also brings back what books removed |
| Drop all the bids of a party that is provably over its quota | That is the loss that we set out to mend |
| Refuse to seal a book that is too long | One cheater and one restart take an honest seal away for good |
| **Never drop. Let the limit on peers' books grow while the window stands still** | It costs time and memory under attack |

A limit now decides only whether we count a peer's book at all. That is safe for any value of the limit, so it may follow
a timer, as a timeout does in consensus. It starts at seven quotas, and gains seven for each 5 s in which a quorum is
talking and the window does not go on.

That alone would let one cheater double the honest books at every restart. But once all six peers have reported, a saved
sheet is in two books at least. So an operator that sees a party over its quota waits up to a second for the sixth
report, and then drops that party's excess if it is in one book only.

## What is left

With two cheaters, or one cheater and one operator down, every honest restart within one window can multiply one
party's sheets by up to three. The close then waits for the limit to catch up. Nothing is lost.
