# After a restore, `/v1/events` skipped new awards (finding 1962, partly open)

**Found by** an independent test of the agent.

**How it showed.** A reader got three `load.expired` after a backup was taken. Once that was restored, three `award.made` took the ids 1 to 3, and `after=3` gave nothing.

**Cause, mend and cost.** As in 1961.

**Still open.** Ids are given out again where nothing shows the agent an earlier life:

- A snapshot of the whole file system, or a backup of the previous release without its times. These are the same in every byte and time as a folder that was only stopped.
- A folder made anew, for its events until it learns of an award or offer. Events of loads leave no trace in the results. To start every list from the clock would mend this, and break the documented 1, 2, 3 for everyone. Asking the operators whether another folder has ever signed for the party has not been tried.

**Tests.** `agent::awards::resuming` (cli). Of those, `an_id_that_an_unrecognisable_backup_lacks_is_refused` is expected to fail. The folder made anew is known from reading alone, and has no test yet.
