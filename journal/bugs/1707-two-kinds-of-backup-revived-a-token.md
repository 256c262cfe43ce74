# Two kinds of backup still brought a revoked token back (finding 1707)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. A revoked token worked again after the restore of a backup by hard links, or of one that was made under the previous release.

**Cause.** A hard link is the very file that the agent wrote, so it passes the test of 1369. And a folder without `tokens-in-force.json` passed for one that had just been upgraded.

**Mend.** When the agent replaces that list, it empties the old file if another link leads to it. Without a list, the tokens are held if `tokens.json` was made after its last change, as it is by `cp -a`, `rsync -a` or `tar`.

**What failed.** The first attempt emptied the old file in the function through which the agent replaces every file. That ruined the rest of a linked backup, and the test caught it.

**Left open by that.** A backup of the previous release that is restored without its times (`cp -r`), by hard links, into the old file, or on a file system that records no time of birth. Nothing tells that from the folder of an upgrade. Holding the tokens of every upgraded folder would close it, but would lock out all colleagues and their programs until the owner resumed them.

**Cost.** A folder that was moved under the previous release has its tokens held at the upgrade. In a backup by hard links, that one file changes afterwards. The test of format 12 unpacks an archive in the place of an upgraded folder, so it now touches `tokens.json`.

**Test.** `a_backup_by_hard_links_brings_no_revoked_token_back` and `a_backup_of_the_previous_release_that_keeps_times_brings_no_revoked_token_back` (cli). Its twin `..._keeps_no_times_...` failed too.

No mend can keep both promises there. A folder whose token was never revoked, and one that was restored in that way, can be the same in every byte and time. The first must keep its colleagues through an upgrade.

**The last mend.** Format 13 holds the tokens of every folder without that list, so their owner resumes them once. Against snapshots, a revocation leaves a tombstone with the operators: see [2300](../2300-a-sheet-can-replace-a-series.md).
