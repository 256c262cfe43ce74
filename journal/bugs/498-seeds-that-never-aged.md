# Restarts kept seeds young (finding 198)

An independent tester of the mends for the log restarted each control node more often than `epoch_s`, and the seeds were never renewed. It is [finding 165](465-restarts-put-off-the-renewal.md), which an independent attack had found before,
and that entry has the cause, the mend and the test. The tester's run passes with that mend.
