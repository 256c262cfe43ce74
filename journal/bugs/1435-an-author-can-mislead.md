# A rule's author can mislead its readers (finding 1435, open)

**How it showed.** The documents admitted it. `explain` prints functions' names as they are written, and not how much a release tells. A comment can pass for code in a file that is not formatted.

**Why it is not mended.** No compiler can tell whether a name is truthful. Bounding what a release tells is a new analysis, and was not built.

**Test.** None. It has not been reproduced.
