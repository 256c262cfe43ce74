# Regular restarts put off the renewal of seeds for ever (finding 165)

## How it showed
When every control node restarted more often than `epoch_s`, the seeds were never renewed. With the default of a day, a restart each night is enough.
Whoever later got three operators' disks could read every bid since the start. An independent attack on the mend of [145](445-one-operator-stopped-the-renewal.md) found it.

## The cause
A node counted the age of the seeds from the moment at which its own process first saw them.

## The mend
The vault keeps when this disk first saw the log's epoch, by the wall clock. The age is the greater of that and the time in this process, so a clock that is set back puts nothing off beyond
what it did before. A clock that jumps ahead only makes its operator call early, and a ceremony takes three callers.

## The tests
`restarts_do_not_put_off_the_renewal` in `control/tests/simulated`. Beside it, `five_renew_the_seeds_although_the_other_two_keep_restarting` is an attack that the mend of 145 withstood.

## What it cost
The vault has a new field. A disk that is new counts from when it joined.
