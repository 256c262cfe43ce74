# Some awards and all postings have no proof (finding 1483)

**How it showed.** A review of the documents and the journal listed it. An award cannot be proved beyond 262,144 outputs or 64 MiB, and an older proof can need the older release. A posting has no proof that it was saved.

**Mend.** None is in place. The bound on size is the client's guard against a false list of outputs, and it could take a larger one on the word of three operators. A proof of a posting takes a new kind of claim.

**Test.** `a_saved_posting_can_be_proved_as_a_bid_can` (client) is expected to fail. A test with 262,145 outputs had not ended after five minutes, so none shows the bound on size.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). A saved row is proved as a bid is, in `a_saved_load_can_be_proved_as_a_bid_can` (client). A larger award is tried once three operators state its size. Only that decision has a test, and no proof of such a size has been made.
