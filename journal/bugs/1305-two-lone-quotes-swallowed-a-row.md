# 1305: Two lone quotes swallowed a row

**Found by** an independent test of the clients.

**How it showed.** A file had ditto marks in its notes. Three of its four loads were posted, and it was called saved.

**Cause.** `check_quotes` trimmed a cell before it looked for a line break, and this cell began with one. The check had three more holes: a quote that is never closed before a short row, a quote in a comment above the names, and swallowed text that happens to be JSON.

**Mend.** A cell may have several lines only if the file quotes it as a spreadsheet would, and it has fewer delimiters than a row. Lines above the names are held to that too. JSON is exempt only in one of the program's own columns, where its type checks it.

**What failed.** The first mend exempted any JSON list. The property test found `"[` and `]"` around a row of a file with tabs.

**Tests.** `stray_quotes` (language). Its property draws 20,000 files with notes as people type them: each line is a row, or the file is refused. It and two fixed cases failed before the mend.
