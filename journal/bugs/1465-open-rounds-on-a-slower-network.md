# The open rounds kept their slots on a slower network (finding 1465)

**How it showed.** A developer's test, left open by [finding 172](472-a-slower-network-keeps-the-slots.md).

**Cause.** A network holds at once, and lower quotas only after the open rounds. The check looked at the later rounds alone. A shorter period had the same mistake.
`admin circuits --for-mbit` also worked out the line's time from the old bandwidth.

**Mend.** The command and the control nodes refuse either change until the open rounds that it does not pay for have closed, and name the last of them. Their quotas cannot be cut instead, since they may hold saved bids.

**Cost.** Such a change waits for up to two rounds.

**Newcomers** joined an open round if it had the memory and the disk, whatever its time. An admission or a registrar's budget now waits likewise. That happens where time, and not room, has cut the default quotas.
We admitted twelve carriers one by one to `lane`, `capacity`, `market` and `tender`, under three periods and networks. Four of the 144 admissions had to wait, all to `market` with 5 s at 60 ms.
An admission could instead name its first round, but administrators who act in different rounds would then make different motions.

Starting the clock does not wait for the open rounds, which nothing but a person would close.

**Tests.** `the_open_rounds_stay_within_their_time_after_a_move_to_a_slower_network` required that the move succeed at once, which only dropping saved bids could satisfy. It now closes rounds until the move succeeds, and checks every open round.
`a_shorter_period_waits_for_the_open_rounds_that_keep_higher_quotas` is new.
`newcomers_join_no_open_round_whose_time_is_taken` was expected to fail, and had forged the approvals. It now asks the operators' check, which must agree within two rounds, and then judges every open round. `nor_does_a_registrar_get_that_time_for_its_newcomers` is new.
