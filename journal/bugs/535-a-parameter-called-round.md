# A parameter called `round` could not be listed (finding 235)

**How it showed.** An independent tester deployed `program trip(miles: u16, round: bool)`, and `admin list` refused every file. With `round: u8?`, the auction went into the round that the cell named, and its parameter was `None`.

**Cause.** A CSV file's own columns are taken by name before the program's, and nothing reserved those names. The same held for a parameter or a bid's field called `auction`.

**Mend.** The compiler refuses those names, and takes them from the reader's own lists. A workload's files have further columns, but are read by position.

**Test.** `no_name_is_that_of_a_column_of_the_file_that_gives_its_value`, in `language`, fails without the mend. The tester's rule is now refused by `check`.

**Cost.** A rule that has such a name must be given another.
