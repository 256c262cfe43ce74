# Fifty thousand loads

## The problem
[The first design](1121-a-load-has-a-life.md) copied and wrote all loads for each change, and listed them all at once. In a development build on a busy machine, 50,000 took 6.9 s to add, 3.4 s to list, 5.4 s to cancel one, and 2.2 s for a page of events.
It was not timed again in a release build, so those figures give no ratio.

## Changes
| change | by itself |
| --- | --- |
| A file with a line for each change, written anew at eight rows a load | A cancellation writes one short line and not all loads. One file, and not one for each change, so that a backup of a running agent is always some earlier state |
| The agent pages and searches the list, and events come in batches of 1,000 | The page holds 14 loads, and a page of events reads one or two small files |
| No event when a load is added, opens or waits again | 50,000 fewer events in each round. Adding took 1.21 to 1.42 s before, and 0.77 to 1.16 s after |
| The webhook appends its progress | 2,000 events took 10.5, 11.5 and 17.0 s before, and 3.1, 5.3 and 6.5 s after, run alternately |

We expected adding or the page to be worst after the first two. It was the webhook: 5 to 10 ms for each event, so four to eight minutes in every round, with awards waiting behind.
Alone, this disk takes 1.3 to 2.1 ms to replace a file, 0.23 to 0.42 ms to append to one, and 0.12 to 0.15 ms to overwrite in place. The last would need a second format that survives a torn write, and was not built.
Syncing only now and then would break the promise that only the last event comes again.

## Now
Seconds, in a release build of `freight` with the folder on disk, at a load average of 14 to 68 on 32 cores. The API at 50,000 has three runs, and the rest one. The loads were not yet due.

| | loads | add | list | cancel one | events |
| --- | --- | --- | --- | --- | --- |
| API | 50 | 0.019 | 0.002 | 0.002 | 0.003 |
| API | 50,000 | 0.77 to 1.16 | 0.02 for 1,000, 0.26 to 0.33 for all | 0.003 to 0.016 | 0.014 to 0.018 for 1,000 |
| command | 50 | 0.033 | 0.014 | 0.014 | 0.019 |
| command | 50,000 | 1.04 | 0.29 for all | 0.016 | 0.76 for all |
| page | 50 | 0.23 to preview, 0.19 to send | 0.28 | 0.32 to 0.48 | |
| page | 50,000 | 2.05 to preview, 1.34 to send | 0.09 | 0.37 to 1.00 | |

The page's times include its dialog, and a wait for its next look at the agent, which comes every 0.25 s.
With 50,000 loads of `lane` that were all due, adding took 0.56 s and all were saved at the operators 1.9 s later. They were `open` 0.3 s after the close, and `expired` 1.3 s after the next. The agent's peak was 452 MB, and it restarted in 0.3 s.

The webhook is still the slowest part, at one flush and one request for each event: 50,000 loads that end at once would take one to three minutes to tell of. The feed has them all at once.
