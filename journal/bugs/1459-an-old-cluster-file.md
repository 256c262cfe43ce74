# An old cluster file can leave a node or a bidder stranded (finding 1459, partly open)

**How it showed.** A review of the documents and the journal listed it. A node or bidder needed a new cluster file if three operators' addresses had changed, or on a new disk if the file has under three present keys. Bids could stay pending while a spare was no gateway in the bidder's file.

**Mend, for bidders.** A gateway's [directions](../3040-bidders-are-told-where-to-go.md) say of each address whether its own operator's cluster file lists it. A bidder that needs an operator takes an address that three list.
To take the operator's own word, signed or not, would let a cheater aim every bidder at a victim. With three, an honest administrator has put the address there. It is kept only while the client runs.

**Still open.** A bidder that reaches fewer than three operators is told nothing that it can believe. A node still goes by its file alone.

**Tests.** In the client: `a_bidder_learns_the_addresses_that_have_changed_since_its_file`, `a_bidder_finds_a_spare_that_its_file_lacks` and `nor_through_the_others_while_the_bidder_needs_it`. None shows a stranded node.
