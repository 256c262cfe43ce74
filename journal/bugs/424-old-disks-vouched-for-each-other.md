# Old disks vouched for each other (finding 124)

**How it showed.** In the simulator, five operators saved a bid. Four of them were put back on backups and rebooted, while the fifth was away. With the two that had never had the bid,
they closed the round without it. With their control nodes restored, two honest operators' final logs differed. Two backups beside two cheaters would do the same.

**Cause.** A worker counted the reports of peers that were still recovering, and waited only one second for the sixth. A wary voter went on once six operators had given up a view.
Both let nodes that cannot know their disks to be current vouch for each other, and a timer decided whether the one that remembered was heard.

**Mend.** A worker goes on with five peers only if all five have caught up. Otherwise it needs all six, as before. The timer is gone. A wary voter needs answers from all seven, of which
up to two may say that their disks are lost. No message has changed.

**Tests.** `four_backups_that_are_restored_and_rebooted_lose_no_saved_bid` in the lab's `old_disks`, `four_old_disks_do_not_fork_the_log_while_the_fifth_is_away` in `control`, and
`four_signers_that_cheat_or_are_on_copies_lose_no_saved_sheet_however_long_the_fifth_is_away` in `intake`. The planted bugs `recovering-peers-counted` and `wary-without-the-seventh` undo the two halves.

**Cost: availability (P13, P29, P39).** If two or more operators reboot at once while another is away or silent, they wait for it, or for `bulkhead vouch`. So six that are back from a power cut
now wait, as [five do](420-five-back-wait-for-a-person.md), and one silent cheater can make a power cut need the administrators. No rule could spare them that: to the six, their past looks exactly like the one above.
Kills need nobody, as before, and neither does a power cut from which all come back. With `grace = true` the six go on after `grace_ms`, and not after one second.

Two tests required six to go on unaided. They now require that six wait and go on at their administrators' word, and that seven go on unaided. [Four more](401-tests-that-held-by-luck.md#other-tests-that-had-to-change) had relied on it in passing.
