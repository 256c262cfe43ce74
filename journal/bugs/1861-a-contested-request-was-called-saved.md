# A contested request was called saved on another folder

**Found by** an independent check of clients' requests against the promises. It came with the mend of [1407](1407-a-repeat-after-a-lost-disk.md).

**How it showed.** A named withdrawal was contested, since another device had bid under a higher range. Its repeat on that device, or after a lost disk, got "saved". The bid then won.

**Cause.** A sheet that is taken back is saved on its receipts alone. Only the folder that signed it knew of the contest.

**Mend.** Such a repeat is contested if a higher range has signed in one of its slots without knowing of it. A process's first version in a slot now tells how many earlier ones it knew, with a checksum of the highest (`bidding::precedence`).
Postings go the same way.

To call every outranked repeat contested would be simpler. But its caller would then send a saved request anew, and undo a later amendment.

**Cost.** A process that amends another's bid has about 49,000 versions for that slot at least. An amendment by an earlier release, or by a process that knew of a sheet which nobody shows, makes the repeat contested although it was saved.
A rival's sheet that no operator shows cannot be noticed.

**Test.** `a_request_that_was_contested_is_so_on_every_folder` (client). `one_that_later_processes_have_amended_was_saved` is its control.
