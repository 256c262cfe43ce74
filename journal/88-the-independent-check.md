# An independent check of the promises

**The problem.** Whoever writes the code also knows what not to ask of it. So [the list of promises](../verify/promises.md#what-checks-them) and its
checker come from the requirements and the documents. The checker has 16 rules, and believes only what the clients sent and got.

## The runs

`checks/faults.py` plays full rounds of 400,000 bids on release binaries, with equivocators and planted winners. It ran two schedules
at a time, on a 32-core machine that other work kept overloaded. A cell has the verdict, the share of sheets that were refused as
late, and the load average at the run's end. The second column of results is commit cd06154 without its ancestor 6cad910. The third
repeats some schedules after the change to recovery in 80ef8ea.

| schedule | rule | at 51b1d8c | near cd06154 | at b4e6b7a |
| --- | --- | --- | --- | --- |
| healthy | lane | ok, 32%, 66 | ok, 42%, 177 |  |
| two-dead | lane | ok, 10%, 111 | ok, 40%, 207 |  |
| two-liars | lane | ok, 31%, 107 | ok, 23%, 130 |  |
| two-slow | lane | ok, 26%, 101 | ok, 33%, 130 |  |
| omit-and-two-faced | lane | ok, 27%, 62 | ok, 18%, 66 |  |
| killed-in-the-rush | lane | ok, 24%, 62 | ok, 23%, 70 |  |
| killed-in-clearing | capacity | ok, 7%, 68 | ok, 21%, 103 |  |
| paused-over-the-close | market | ok, 47%, 61 | **`timely`**, 48%, 89 |  |
| leaders | lane | ok, 0%, 29 | ok, 37%, 49 | ok, 16%, 41 |
| wiped-in-the-rush | tender | ok, 0%, 34 | ok, 19%, 56 | ok, 0%, 43 |
| wiped-in-clearing | market | ok, 38%, 36 | ok, 48%, 49 |  |
| rollback-and-liar | capacity | ok, 4%, 34 | ok, 28%, 52 | ok, 8%, 59 |
| rolling-wipes | lane | ok, 0%, 32 | ok, 31%, 91 |  |
| single-workers | lane | ok, 4%, 22 | ok, 42%, 83 | ok, 22%, 55 |
| workers-in-clearing | capacity | ok, 18%, 32 | ok, 33%, 83 | ok, 30%, 53 |
| cold-and-two-faced | lane | ok, 18%, 36 | ok, 6%, 74 |  |
| far-apart | lane | ok, 0%, 96 | ok, 3%, 73 |  |
| long-rush | lane | ok, 2%, 127 | ok, 0%, 73 |  |
| full-speed | tender | ok, 0%, 91 | ok, 0%, 56 |  |
| burst | lane |  | ok, 0%, 40 |  |
| flooded | market |  | ok, 0%, 38 |  |
| three-cut-off | lane | ok, 7%, 97 | ok, 4%, 33 |  |
| three-paused | tender | ok, 1%, 68 | ok, 0%, 29 |  |
| all-killed-in-the-rush | lane | ok, 31%, 54 | ok, 5%, 23 | ok, 2%, 50 |
| all-killed-in-clearing | capacity | ok, 2%, 45 | ok, 0%, 22 |  |
| all-killed-early | market | ok, 50%, 52 | ok, 52%, 344 |  |
| power-cut-and-wipe | lane | ok, 20%, 59 | **did not run**, 258 | ok, 0%, 37 |
| restart-with-two-dead | lane | ok, 16%, 42 | ok, 13%, 344 | ok, 0%, 37 |

No saved bid was lost, no result was wrong or doubled, and nobody honest was named. Two runs were not clean:

- **`paused-over-the-close` broke `timely`.** 252 of 233,636 sheets were due at least 1 s before the close, and were refused as late.
  We did not run it again.
- **`power-cut-and-wipe` could not restart a process**, because other work had taken all but a few of the machine's 32,768 process
  ids. That run has no verdict.

**`timely` asks less here than it seems to.** In a window of 15 s, half of the sheets are due in the last 0.75 s, where it allows them
to be late, and under this load up to half were. Only `long-rush` and the runs without a clock hold a whole rush to it. So the table
says that answers stay right under overload, and nothing about speed.

## One promise is not kept

An auction that is [too large to run](92-when-a-bidder-sets-the-size.md) aborts and names `nobody-0`. The requirements allow only the
central result or a guilty party, so this is a breach, which bidders can bring about under a rule that compares all bids with each
other. Can they under the four rules? We filled all 256 slots of every party that may bid in one auction: 10,240 bids in `lane`,
`capacity` and `tender`, and 163,840 in `market`. All four gave the right result, `market` after 18 s. So the checker goes on counting
such an abort as a breach, `flooded` keeps the largest case, and the threat model states the limit.

The second reading also added the promises of the compiler, the agent and the runbook to the list. Two had no test [until later](96-the-last-check.md).

## The checker's speed

It needed over 100 s for five million bids. The time is spread over parsing, so little is cheap. Running the oracle beside it and
not freeing its objects took 800,000 bids from 27 s to 23 s, in one pair of runs. We left it there.

## Tests that others had changed

| commit | change | as strict? |
| --- | --- | --- |
| 42a944e | four cases of `secret-length` bound their ranges | Yes. Each is refused with the same code and the same flow, and a bare secret bound is still among them |
| 42a944e | a range is whole or refused, where it was cut | Yes: the old case is now among the refusals. Nothing pinned the limit from above, so we added 4,097 |
| 42a944e | 150 random programs for 100; a commitment's hash is checked | Stricter |
| 240f89d | half of the changes to bids are swaps, on twice the seeds | Not quite. Swaps alone could satisfy its guard that something was changed, and they hide the leak of a sum. Now only alterations count, and it still passes |
| 6025d4d | the test of masks loses vectors on purpose | Yes. Seed, loss and assertions are the same, and it fails on both planted reuses of a mask |
