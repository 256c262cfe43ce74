# Power cuts were taken for crashes (finding 88)

## How it showed
The power failed five times while one window was being cleared. The result came 26 s after all seven were back, and each further cut doubled that, up to 10 minutes. The log blamed memory.

## The cause
A worker notes each attempt at a window, and backs off after three that did not end in a stored record. It could not tell why one had ended.

## The mend
Each note also has the incarnation of the operator's control node. If that has changed by the next attempt, something other than the window stopped the worker, and the attempt is excused.
The kernel's boot id would have missed a kill of all processes, which is how the finding was shown, and a reboot of the control node's machine says no less.

A machine that reboots when it runs out of memory looks the same, if the control node is on it too. So only twelve attempts at one window are excused, and the first always makes the worker frugal.

## The tests
`power_cuts_during_one_clearing_pause_nothing` in the worker's `rounds`, and `a_window_that_reboots_the_whole_machine_is_paused_in_the_end`.

## What it cost
Such a machine reboots twelve more times before it backs off. A worker that is stopped by hand four times within one clearing, while its control node runs on, still pauses.
