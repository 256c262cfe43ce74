# Cheaters can slow the log and the fetching of books (finding 1477, open)

**How it showed.** A review of the documents and the journal listed it. Cheaters can make the log's views fail, at about a second a block, or hand over a book one sheet at a time. A rescue can put seven copies on a slow line.

**Mend.** None has been tried yet.

**Test.** None shows it. No attempt was made to reproduce it.
