# Leads about disks that were ruled out

- **Two copies of a worker's folder that run at once.** They take the shard from each other, and each then finds an incarnation that it has missed, and rebuilds from five peers before it answers.
  `two_copies_of_a_folder_that_run_at_once_lose_no_saved_bid` in the lab runs them through a round, beside two cheaters that leave bids out.
- **A second process on the same folder removes the witness.** On real processes the folder's lock stopped it first, and the witness stayed. On *another* folder it was real, and is finding 155.
- **A record that is lost everywhere blocks its shard.** Later rounds go on: `later_rounds_go_on_without_a_record_that_is_lost_everywhere` in `worker`. No worker is ready, which is true, and by a reading
  the shard cannot move until a copy is put back. That takes the loss of all seven copies, and to give the record up would hide it.
- **Adding a worker everywhere at once, as draining did.** By a reading, a shard that moves for either reason is released in the same way, and its old worker offers the records.
- **`/ready` while a program is compiled or refused, or after a worker is displaced.** By a reading, the shard then has no server that serves, which is what `/ready` has asked since finding 38.
- **The same `admin schedule` cancels moves only once.** Since finding 44, the same command makes a new motion.
