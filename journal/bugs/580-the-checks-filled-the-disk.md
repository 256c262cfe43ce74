# The checks filled the disk (finding 280)

**How it showed.** CI found it. Every test passed, and then `make bugs` failed with "No space left on device", and called the bugs that it could not build missed.

**Cause.** It built four copies of the tree whatever the disk had free. Each kept incremental builds, and began with a copy of every test program, of which it used none. They came to 32 GB, beside 13 GB for the tree itself.

**Mend.** `.ci/run` and the copies build without increments. A copy borrows only libraries. There are only as many copies as the free disk allows, and at least one. A bug that cannot be built still fails the run.

**Test.** None but CI itself.

**Cost.** A planted bug takes longer to build, so fewer fit into CI's five minutes.
