# Some awards and all postings have no proof (finding 1483, open)

**How it showed.** A review of the documents and the journal listed it. An award cannot be proved beyond 262,144 outputs or 64 MiB, and an older proof can need the older release. A posting has no proof that it was saved.

**Mend.** None has been tried yet.

**Test.** None shows it. No attempt was made to reproduce it.
