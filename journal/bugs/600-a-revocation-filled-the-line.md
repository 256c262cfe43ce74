# Revoking a party with many sheets stopped the log on slow lines (finding 300)

**How it showed.** An independent tester revoked one party that had sent its default quota of 5,333 sheets in each of two rounds. The operators were real processes, all honest, that sent at 20 Mbit/s.
Another deployment had no result in 90 s, and `admin revoke` did not return. It came in with the mend of finding 221.

**Cause.** Each party seal was 171 KB long. A worker submitted it again each 0.3 s, and its control node sent every copy to all peers, ahead of votes. So nothing became final, and the repeats never ended.
With only the repeats slowed, results were still 29 and 50 s late. A leader put all the lists into one block, which takes seconds to send, far longer than a view lasts.

**Mend.** The log's judge calls party seals *bulk*. A node does not send bulk again when it is submitted again. Its heartbeat repeats it, at 16 KiB a heartbeat in all.
A leader adds no more bulk to a block that has 64 KiB, except that others' never keeps out all of its own. Voters judge blocks as before, and no format changes.

A first version did this for every long entry. `a_lot_of_large_motions_is_stored_and_read_in_pieces` then no longer got the long lot that it needs, so other entries are left as they were.

**Tests.** These failed with the mend taken out.
- `a_long_entry_that_is_submitted_again_and_again_does_not_fill_the_line`, in the simulator of `consensus`.
- `bulk_entries_are_sent_again_at_a_bounded_rate_and_hold_up_no_short_one` and `bulk_entries_go_one_to_a_block_and_keep_out_neither_a_short_one_nor_the_leaders`, in its `mempool`.

The tester's script was run again, with a debug build on a loaded machine. At 20 Mbit/s the next two results came 2.1 and 2.6 s after their closes, and `admin revoke` took 32 s.
With four parties at 100 Mbit/s they came after 1.9 and 0.8 s, and the revocations took 9 to 25 s. The tester's cases of 8 to 24 parties were not run again.

**Cost.** Long lists take a view each, so a revocation is in force later than a fast line would allow. A list that a peer has dropped is repeated after a longer pause.

**What remains.** A list's first copy goes to all peers at once, so revoking many such parties together can still hold up the log while those copies leave. The lists stay in the log for good, and `admin` reads them all.
