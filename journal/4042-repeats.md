# Repeats, and another version's ids

## The problem

[3000](3000-one-id-for-each-event.md) gave each event one id in all folders. An event that a folder learns of late then has an id behind its readers. Two cases were left:

1. A lost round turns up. 4760f03e told its awards at the end, and its manual said that a program which stores its last id misses none. Such a program now missed them.
2. Another device wins under a rule's other version of format 12, just after the migration.

Both were reproduced on real processes: the poller got an empty list.
Besides, the other version's events were numbered by counting, so a folder that lacked one of its rounds gave all later ones other ids.

## An event behind a reader

A reader sends only its last id, and the agent cannot tell whether it passed the place before or after the event was there.

| option | against it |
| --- | --- |
| Tell readers to ask again from `round.lost` | No old program does. The other version has no such event |
| Give the event only a late id | Exact for one folder's readers, but two folders list one award under two ids |
| Put it into the answer under its own id, out of order | A reader that stores it goes back, passes the place again, and never ends |
| Answer 422 to the ids that may have passed it | A reader that begins again passes the same ids |
| Note how far readers have been served, and repeat only then | A write for each poll, and a restored folder has forgotten it |
| **Keep it in its place, and repeat it at the end** | Chosen. A reader that was past it gets it once. One that comes later gets it twice, under one key |

A repeat's id is at the end of the last page that the folder has. No record's event can have it, so any other folder resumes from it without a gap.
Repeats are in the state, and get their ids in the same write that notes the page. So no reader can pass in between, and they need no lock. The list of awards has none, and nor does the webhook, which is owed the event itself.

A reader that passes a lost round on one folder, and then moves to another that never lacked it, still gets no repeat. It has been told `round.lost`, and the list of awards has the award.

## The other version's ids

A count cannot be the same in a folder that lacks a round, so the id must name the round. There were only 2^27 ids before round 0.

| option | against it |
| --- | --- |
| Hold readers until the gap is filled | A lost round is never filled |
| Move round 0 only in markets that had other versions | Every use of a page would need the genesis, which a folder that migrates offline lacks |
| Keep the other market's ids whole, above a base | 65,536 rounds for each of 16 markets, or ids of 16 digits, which a spreadsheet rounds |
| **Round 0 begins at 2^48, and each other market has 2^42 ids** | Chosen. Half a million rounds of seven stages. Every id has 15 digits |

Beyond those places ids are counted, so that a migration never fails for want of room.

## Tests

`a_folder_that_was_off_tells_of_the_loss_of_later_wins_and_of_what_turns_up` and `a_reader_gets_a_win_that_another_device_makes_under_the_earlier_version_just_afterwards` (cli) failed before.
`another_versions_events_have_the_same_ids_in_a_folder_that_lacks_an_earlier_stage` tests the numbering alone. No test loses a round of another version on real processes.
