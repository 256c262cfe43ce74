# An old cluster file can leave a node or a bidder stranded (finding 1459, open)

**How it showed.** A review of the documents and the journal listed it. A node or bidder needs a new cluster file if all other addresses have changed, or on a new disk if the file has under three present keys. Bids can stay pending while a spare is no gateway in the bidder's file.

**Mend.** None has been tried yet.

**Test.** `a_bidder_learns_the_addresses_that_have_changed_since_its_file` (client) is expected to fail. None shows a stranded node.
