# A row of totals and a spreadsheet's form of a reference were posted as loads

**Found by** an independent test of files as people save them.

**How it showed.** A carrier won the load `Total` at the summed reserve. `450012345678` came back from a spreadsheet as `4.50012E+11`, and the freight was awarded twice.

**Cause.** Since references became text, a file's column could hold anything.

**Mend.** A file is refused for a row whose label or sums make it a total, and for a reference that is an exponent, a formatted number, an error value or a formula. To read `88214.0` as 88214 was rejected: a load may already be live under the longer form, and would then be posted twice. A row that withdraws is spared, so that such a load can be cancelled.

The reader sees one file, so it is the planner that doubts `123` after `00123`. Nothing tells that `1-Mar` was `3-1`.

**What failed.** The first rule refused `PO-C` below `PO-A` and `PO-B`, since two of its amounts were their sums. The random check of orders met that at once. Sums alone now count only against a reference that begins otherwise than the one above it.

An older test posted `=8` in a file, to see the export guard it. It now expects the refusal, and posts that load by itself.

**Tests.** `a_row_of_totals_is_no_load` and `a_reference_that_a_spreadsheet_has_changed_is_refused`.

**Cost.** None that showed. An agent read a file of 50,000 loads in 530 to 660 ms of processor time, against 530 to 610 ms before, in three runs each on a busy machine with a development build.
