# Repeated requests for pieces filled a slow link (finding 132)

## How it showed
On a link of 4 Mbit/s, which carries a record of 25 MiB in 50 s, neither an auditor nor a worker with an empty disk had it after 120 s.

## The cause
A worker asked again for four pieces each second, and a client for one after a quarter of a second. Every repeat was answered with a whole piece, and the next piece waited behind those.
That brought more repeats, until the copy timed out and began again. A client gave each piece only half a second in its first lap.

## The mend
Both repeat only after twice the time that the piece before took. Once the first piece has proved itself, a source has 30 s for each further one.
That is no more than a cheater could take by dripping, and it still holds only one of the t + 1 places.

## The tests
`an_auditor_on_a_slow_link_gets_a_long_record` and `a_new_disk_on_a_slow_link_gets_a_long_record` in `lab/tests/records`. Each takes 61 s of simulated time.
The simulator limits each connection by itself. A line that all connections share was not tried.

## What it cost
If three sources vanish in the middle of their copies, a fourth is asked after 30 s. A worker used to wait 10 s, and 0.1 s more for each piece.
