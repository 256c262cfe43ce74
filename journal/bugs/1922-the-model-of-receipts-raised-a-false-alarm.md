# 1922: The model of receipts raised a false alarm

**Found by** a run of CI.

**How it showed.** One search reported that an operator vouches for a sheet that nobody took in time. The path that it printed sends no sheet at all, and other runs of the same code passed.

**Cause.** As in [1506](1506-three-tests-failed-once.md), the model's summary of a process left something out. A process that restarts after the close may have an unsighted sheet in its journal, which it took in time.
Its summary was that of a process with no sheet. Whichever of four threads came first chose the history that stood for both, and only steps were checked on other histories. The product was right.

**Mend.** The summary says whether the process holds the sheet. Restarts and verdicts are checked on each history too. Each search has one thread, so that a further gap would show in every run or in none.

**Cost.** The four searches have 4,340,432, 3,448,181, 10,243,947 and 2,409,992 states, and every property holds. The longest took six minutes on a crowded machine, where it took five.

**Test.** `a_summary_shows_an_unsighted_sheet_that_has_outlasted_a_restart` (models) fails without the new field.
