# 1856: A horizon on a bad sector stopped the archiving

**Found by** an independent test of the operator's tools.

**How it showed.** Reads of a shard's `horizon` gave EIO. The worker stayed ready, and moved no more windows off its disk.

**Cause.** Since 1715, an error in reading a horizon counted as an outage, so it was never written again.

**Mend.** As in [1855](1855-an-error-was-taken-for-a-loss.md), the keeper does what is right in either case. The horizon only says where the volumes end. So it starts from the one that it last saw, goes on while the next volume's contents can be read,
and writes the horizon where the store says that there is none. An error on the way writes nothing. It then checks the oldest and the newest volumes again, in case the store has gone back.
The notes of the scrub and of the losses are replaced too, once the store has given any whole volume. A volume that can be neither read nor written holds up no later one.

**Passed over.** To write the last horizon that the node saw would lower it on a new or an old disk, and the node would fetch everything after that.

**Cost.** A control node, or a worker on a new disk, reads one small object for each volume when it starts on such a horizon. If a volume is missing as well, all after it are written again.

**Tests.** `a_horizon_and_a_window_on_bad_sectors_are_written_again_and_windows_move_on` (client), `objects_on_bad_sectors_are_written_again_and_the_archiving_goes_on` (control) and `any_one_object_on_a_bad_sector_is_written_again` (cold-store).
