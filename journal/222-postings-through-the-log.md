# Postings are rows of a sheet, and the log numbers them

## The problem
Five organisations had to approve every round's listing, 144 times a day. No exchange could run that way. A shipper must be able to post a load itself, and a posting
that was confirmed must be as safe as a bid that was.

## Options
Only the last was built, so there are no figures to compare.

| option | why not, or why |
| --- | --- |
| Each posting is an entry of the log | Control nodes would take traffic from parties, and would need receipts, quotas and recovery of their own |
| A posting is a row of a sheet. Workers keep the listing, and the log has only a Merkle root | This was the first design. Every worker checks each sheet against the ledger's listing, and bidders, the audit and a restarted worker read it there. All of those would need a second way to fetch and prove it |
| A posting is a row of a sheet. Workers vote on the resolved postings, and these go through the log in pages | Chosen. Receipts, seals and recovery are reused as they are, and so is all that reads a listing |

The price is that the log still grows with the auctions: about 20 bytes for each, besides its parameters. It does not grow with changes, which are resolved first. A page is
unsigned, so the seven operators submit the same bytes and the log carries them once.

## What follows from it
**A bid does not sign a root of the listing.** The first design asked for that, lest a bid land on another auction than was meant. But a listing only grows, and a number that
is given never changes, so a number names one auction for good. A client signs only for auctions that three operators have shown it.

**A round takes no seal until its postings are listed**, since its first seal ends its listing. The wait counts as an outage, so bidders get their least time from the moment
of the listing. At first every such wait could move the close, even one that added no auction. Now only one that adds an auction does.

**Workers keep nothing on disk for it.** The vote follows from the agreed set, which a restarted worker has in its books or in the stored record.

**Numbers follow from the set**: the administrators' auctions, and then the postings by party and reference. Whoever seals last can add or withhold an unsaved posting, and so
shift the numbers. `lane` breaks ties by the number, and its report says so. A rule for real money should break ties by `random`.

## Tests
`protocol`'s `ledger::postings::tests` has the ledger's rules. `lab/tests/postings.rs` cuts the power at each step, and shows that two cheating operators change no listing
and that three could. The simulator draws postings from seed 8,000,000.
