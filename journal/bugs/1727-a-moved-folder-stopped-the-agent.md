# 1727: a shipper's agent did not start once its folder had another name

**Found by** `verify/history/confirming.py`, and by an independent test of refoundings. 8ac24a05 does not have it.

**How it showed.** On a renamed folder, or with one changed byte in `references-*.jsonl`, the agent exited with 1 at every start.

**Cause.** The file's checksum covers its parent's name. `History::open` replaced the file with an empty one, which `ChangeFile::open` refuses as having lost its end.

**Mend.** The file is made anew in a form that opens, and the history is read again.

**Test.** `verify/history/confirming.py`, which copies a folder, failed before the mend and passed after it.
