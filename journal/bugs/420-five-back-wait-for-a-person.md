# Five that are back from a power cut wait for a person (finding 120, open)

## How it shows
An independent check cut the power of all seven operators under load, and started five of them again on their own disks. No round was published in the next 60 s.
Once the other two were back, every result came, and no saved bid was lost. The promises P13, P29 and P39 say that five are enough, and that nobody need step in.

## The cause
It is the price of [the mend of finding 36](336-the-grace-period-trusted-an-old-disk.md). Before that mend the same run went on by itself, and the run with three backups lost over 300 saved sheets.

## Why no mend was made
Five nodes cannot tell these two pasts apart from their disks and from each other:

- All five disks are current, and the other two operators are gone.
- Three of the five were put back on backups. A bid that came after the backups was saved by those three and by the two that are away.

To go on is right in the first, and loses a saved bid in the second. A node on an old disk must catch up before it answers (P14), so both promises cannot be kept without evidence from
outside the disks, such as a counter in hardware that no backup takes back. None has been tried. For now that evidence is `bulkhead vouch`.

The same holds for six, with four backups, so since [finding 124](424-old-disks-vouched-for-each-other.md) they wait too.

[A second reading](1446-which-power-cuts-must-wait.md) has checked this argument, and says what it assumes.

## The test
`verify/scenarios/120-five-back-from-a-power-cut.sh` is expected to fail. Under load, it is `verify/history/mishaps.py --only five-back-from-a-power-cut`.
