# 1629: A control node panicked as a link ended

**Found by** an independent test of the operator's tools, once.

**How it showed.** "MaybeDone polled after value taken", in `Sender::send_now`.

**Cause.** A sender may poll the writer's work on its own thread. If the writer had just taken the work's outcome, the emptied future panicked. Workers and clients send in the same way.

**Mend.** The writer leaves a finished future in its place.

**Test.** `a_sender_may_come_to_the_writers_work_just_after_its_end` (host) takes the two threads' steps in that order. Without the mend it panics with the same message.
