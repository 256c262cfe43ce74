# A rule's author can mislead its readers (finding 1435, outside the model)

**How it showed.** The documents admitted it. `explain` prints functions' names as they are written, and not how much a release tells. A comment can pass for code in a file that is not formatted.

**Why it is not mended.** No compiler can tell whether a name is truthful. Bounding what a release tells is a new analysis, and was not built.

**A second, independent reading** agrees. The promises are about what the labels release, and `explain` gives each release's readers, sources, type and most bits whatever its name. The rule is the choice of five administrators.

**Test.** None. It has not been reproduced.
