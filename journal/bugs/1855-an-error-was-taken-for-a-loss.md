# 1855: A store's passing EIO was taken for a lasting loss

**Found by** an independent test of the operator's tools.

**How it showed.** All seven stores gave EIO for 15 s, while a party asked for an old round. Afterwards nobody served that round and no worker was ready, until an operator restarted.
And a worker that started during such an outage, and could read only its horizon, called every cold window lost and fetched them all.

**Cause.** The folder guessed from an error whether the store was away or the object was gone, and the keepers never took a loss back. The mends of 1377, 1625 and 1715 each moved the line of that guess.

**Mend.** There is no guess any more (rule F6, `cold_store::keeper`).

- A loss takes the store's own word: that the object is absent, or other bytes. Any error says nothing, so the node stays ready.
- A volume whose check ends in an error is read again in turn, and is also fetched and written again. The first ends an outage, and the second a bad sector. Neither harms in the other case.
- An error does not spread to the next volume, and a worker fetches at most four such windows at a time.
- Lost volumes are read again too, so a store that is restored needs no restart.

| option | verdict |
| --- | --- |
| Tell the cases apart by the error's number, the object's name or a probe | Those were the earlier mends. Both cases give the same errors |
| Call it lost after so many errors, or so long | A longer outage would again make every worker unready |
| Only take losses back | A worker would still fetch its whole history onto its disk during an outage |

**Cost.** A node is ready while one of its cold volumes lies on a bad sector and is being fetched. A run of bad sectors is found at the scrub's pace, and not at once. While any volume has a fault, one is read every 10 s.
`refound finish` now stops at a volume of heads that it cannot read, where it left it out. The operator repeats it, or deletes the object.

**Tests.** `errors_of_every_store_at_once_are_no_loss_and_leave_the_workers_serving` and `a_window_that_every_store_has_lost_is_served_once_they_are_restored` (client), and `errors_that_pass_leave_no_trace_whichever_objects_they_spare` (cold-store).
The first two failed on the old keepers, with a store in memory that sorted errors as the old folder did.
