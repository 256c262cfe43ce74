# An old cluster file can leave a node or a bidder stranded (finding 1459, open)

**How it showed.** A review of the documents and the journal listed it. A node or bidder needs a new cluster file if all other addresses have changed, or on a new disk if the file has under three present keys. Bids can stay pending while a spare is no gateway in the bidder's file.

**Mend.** None has been tried yet.

**Test.** None shows it. No attempt was made to reproduce it.
