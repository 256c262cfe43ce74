# The last check

**The problem.** [The fault runs](88-the-independent-check.md) ended before the last changes to the handover, to signatures and to
tournaments. So a second independent check repeated them, once each, on release binaries of commit **e598825**.

## Faults

All 28 schedules of `checks/faults.py --jobs 2` kept all 16 rules, `timely` among them, and passed the audit. That is 1.7 million agreed
sheets and 4.0 million results that clients took, in 18 minutes on a 32-core machine. The load is the average at each run's end.

| schedule | rule | sheets refused as late | load |
| --- | --- | --- | --- |
| healthy | lane | 0.3% | 8 |
| two-dead | lane | 0.3% | 9 |
| two-liars | lane | 0.4% | 9 |
| two-slow | lane | 0.4% | 9 |
| omit-and-two-faced | lane | 1.2% | 24 |
| killed-in-the-rush | lane | 0.5% | 23 |
| killed-in-clearing | capacity | 10.7% | 25 |
| paused-over-the-close | market | 41.1% | 21 |
| leaders | lane | 0.5% | 9 |
| wiped-in-the-rush | tender | 0.1% | 8 |
| rollback-and-liar | capacity | 1.5% | 15 |
| wiped-in-clearing | market | 38.0% | 12 |
| single-workers | lane | 4.7% | 18 |
| rolling-wipes | lane | 0.2% | 27 |
| workers-in-clearing | capacity | 13.3% | 18 |
| cold-and-two-faced | lane | 0.2% | 13 |
| far-apart | lane | 0.2% | 7 |
| long-rush | lane | 0.1% | 7 |
| full-speed | tender | 0.0% | 5 |
| burst | lane | 0.0% | 4 |
| flooded | market | 0.0% | 4 |
| three-cut-off | lane | 0.1% | 4 |
| three-paused | tender | 0.2% | 4 |
| all-killed-in-the-rush | lane | 5.8% | 5 |
| all-killed-in-clearing | capacity | 0.2% | 5 |
| power-cut-and-wipe | lane | 7.4% | 10 |
| all-killed-early | market | 13.6% | 9 |
| restart-with-two-dead | lane | 0.2% | 30 |

The machine was far quieter than before, so this does not undo the earlier miss of `timely` under overload. And `market` still had two
fifths of its sheets refused, twice. It has five times as many as `lane`, and a window of 15 s puts half of them into 0.75 s. All
were due in the last second, which `timely` allows.

`checks/soak.py` passed too: 200 rounds, 37 faults, 848,084 bids and all 16 rules, with 1,051 of 70,127 sheets late. The two operators
held 129, 140, 141, 145 and 125, 132, 137, 136 MiB by quarter, which is 1.04 and 1.03 times where 1.15 is allowed. Their disks had
20.8 MiB for a record of 18.8. The load was 27 at most and under 4 at the end, so the failure on an overloaded machine stands as well.

This processor has AVX-512, so no run used the other library's batches of signatures. No schedule kills a bidder.

## Heats

Nobody but their author had read [them](24-heats.md). We drew 25,719 programs around `min_by`, `max_by` and `smallest`: keys that are
signed, optional, compound, constant or captured, lists that are filtered, grouped or empty, and results of which only a part is used.
Each ran at three prices for a layer, which made 52,693 stages of heats. None differed from the interpreter. A planted bug, a
fourth place taken for empty, showed within 100 programs.

## Tests that others had changed

| test | change | as strict? |
| --- | --- | --- |
| `lab`: `memory` | leaves out the disk, and takes off two caches of the log | **Not as its claim.** It took their bounds on trust: with both removed it still passed. Each now has a test that fails then. It also cannot see memory that is never freed, and now says so |
| `lab`: `fuzz` | a field is chosen by its parts | Yes. Every change is still possible, though a list of large items is cut or reordered less often |
| `compiler`: `attacks` | swaps do not count as changes | Stricter. An alteration always flips a bit, so the dropped condition was idle |
| `lab`: `coming_back`, in 80ef8ea and 78dd2fb | one script serves four tests | Yes. The first has its seed, faults and assertion still |
| `engine`, in 01b71d1 and aafdcfe | 75 exchanges for 150; a new fingerprint; random programs also merge | Stricter. The fingerprint changed together with the version, as it must |

## The list of promises

Read again beside the requirements and the documents, it lacked six: the ten-minute window, wrong clocks, bidders that are revoked or
crash, a compiler that gives another hash, `/ready` and SIGTERM, and one process to a folder. The hash and the folder had no test, and
nor had the agent's address and its 503. All four have one now. The last two failed when we broke what they guard.

`never_guessed` takes an outage to mean that *bidders* cannot reach five operators. A receipt needs no other operator, so where only the
operators are cut from each other, sheets are rightly saved and the rule does not apply as it stands.

## Once more, after the last two mends

The simulator then found a busy link that waited up to 2 s to dial again, and a bidder that took true results which it had not asked for.
So an independent check repeated the runs, once each, on **2afd2c0**. An earlier start was cut short by a restart of the machine, with no result.

All 28 schedules kept all 16 rules and passed the audit: 1,676,430 agreed sheets and 3,987,833 results, in 19 minutes. Two had far more sheets
refused as late than above: `workers-in-clearing` 29.7%, all due in the last second, and `all-killed-early` 35.1%, where more than two fail
and so no sheet is promised to be in time. Three had far fewer: `killed-in-clearing` 3.1%, `wiped-in-clearing` 25.4% and `power-cut-and-wipe`
0.9%. One run of each cannot tell chance from a change.

The soak passed: 200 rounds, 37 faults, 843,822 bids, and 1,285 of 70,127 sheets late. Memory grew 1.06 and 1.08 times, at a load under 10.
The six seeds that are kept for the mends passed too.

| taken out | what fails |
| --- | --- |
| the bidder's count of who lists an auction | its test. No rule of `history.py` looks for results that were not asked for |
| the quick retry of a busy link | its test, with 11.2 s of silence for 3.1 s. The first limit of 12 s let that pass, and 6 s does not. Five other seeds gave 25 to 33 s without the mend, and 2.6 to 4.1 s with it |
| telling a peer our progress on a new link | **nothing that we tried.** It has no test of its own, and the five seeds with all bidders pass without it |

Cheaters cannot use the first to hide a result. That takes three answers without it, and all honest operators list a bidder's own auctions.

**The second has a price.** A link counts as busy by the frames that it took, and not by those that arrived. A simulated peer that hangs up
at once was dialled 49 times a minute before. Now it is 272 times at 100 frames a second, and about 3,470 at 10,000, or if 64 frames are sent
on each new connection. The shortest pause bounds that, and a cheater could already cut our pauses short by dialling us. Bidders dial by
other code, which has not changed.

**Since then** both rates of dialling have a test, and so have two promises that the list lacked: a request to the agent may be repeated, and
rounds go on after a power cut. That takes five operators 10.3 s, a little over the two grace periods that the runbook gave, so we corrected it.

Telling a peer our progress on a new link had no test either, and the first that was written failed. After an outage of a second it did nothing,
639 ms either way, since a peer that had asked in vain did not ask again before its timer. Asking again on every report of progress would cure
that, but a report follows each request, so two operators would chase each other whenever an answer was held back. Now a new link begins with the
greeting of a restart, at which both ends forget what they have asked. Triples that were asked for in vain still wait for the timer.

## And after that mend

An independent check repeated the runs, once each, on **e768b3e**. Nothing failed. All 28 schedules kept all 16 rules and passed the audit:
1,632,474 agreed sheets and 3,881,974 results, in 20 minutes. Two had far more sheets refused as late than in the table: `restart-with-two-dead`
30.6% and `all-killed-in-clearing` 18.7%, each for 0.2%. More than two fail in both, so `timely` does not apply. A run that passes is not kept, and
we do not know the cause. `workers-in-clearing` and `all-killed-early` stayed high, at 30.9% and 38.0%.

The soak passed: 200 rounds, 37 faults, 820,850 bids, and 2,859 of 70,127 sheets late, over twice as many as before. Memory grew 1.03 and 1.12
times, where 1.15 is allowed.

We read the mend, and found no fault. A greeting is never answered by a greeting, so it cannot loop. It is charged as a request, makes us ask only
its sender again, and nothing that follows it depends on a secret. Its test covers the end that is greeted, and not the end that dialled. The 10.3 s
after a power cut is for one seed, two auctions, five sound operators with `grace` on, and the first bidder to get a result.

## After the later seeds

Each [mend](71-what-the-simulator-found.md#ten-thousand-new-seeds) called for the check again.

| commit | schedules | the soak |
| --- | --- | --- |
| 59062e4 | all 28 kept all 16 rules: 1,549,477 sheets agreed and 3,723,398 results | passed |
| 0ec66bf | 27 did. `three-paused` broke `report_is_true`, by 0.8 ms | passed, with memory growing 1.13 times where 1.15 is allowed |
| f702d26 | all 28 kept all 16 rules: 1,571,647 sheets agreed, 375,112 late, and 3,753,421 results | not repeated |

No bid or result was wrong. The report had read the clock for a receipt just before the history did, and the process stalled in between. It now
reads it just after (f702d26), and the rule is unchanged.

The check also judged three tests that we had changed. The simulator's count of who has rejoined is as strict, and the mute leader stricter. **Its new
deadline was not**: a slow rejoin could push back its own deadline, and the bidders' with it. So bidders have the old one again, and a disk that is wiped
late gets 45 s, which a further check found as strict. The 20,000 seeds at 0ec66bf ran under the looser one.

## After the mends for five voters

An independent check repeated the runs, once each, on **78995d3**. All 28 schedules kept all 16 rules and passed the audit: 1,635,273 sheets
agreed, 311,486 late, and 3,909,321 results, in 19 minutes. The soak passed: 200 rounds, 37 faults, 841,187 bids, and 1,414 of 70,127 sheets
late. Memory grew 1.03 and 0.97 times. No schedule loses frames at random or lasts until an erasure, so the rest is from the simulator.

| taken out | what fails |
| --- | --- |
| repeating votes | the test of five voters, at seed 1 |
| a leader's wait that does not double | the same, at seed 6 |
| keeping on the disk since when seeds are unused | `a_restart_does_not_put_off_the_erasure` |
| a worker's answer that the keys are gone | the test of a bidder that comes after the erasure. It restarts nobody, and does not guard the row above |
| timing out a leader that looks alive | the test of two mute leaders, which is stuck |

[The new mute leader](44-five-voters-and-lost-frames.md) is as strict as the old. The assertions are the same, and it still lets out at most six votes.

A repeated vote waits for the disk as the first did, and the engine ignores a copy. In 300 seeds with five voters, lost frames, a slow disk and a
restart, nobody was shunned and no disk was taken for old. With the repeat let out before the flush, seed 20 failed. No kept test looks for that.

It found two things, which were open at that commit.

- **A test of the log fails.** In seed 2 of `an_idle_log_moves_past_slow_leaders_before_it_needs_them` the log passes over three leaders, where
  two are slow. The mend only shifted the schedule: 62 seeds of 300 pass over too many, and 61 did before it. Entries took under 100 ms in all.
  It looks as if a tick that is meant for one view reaches the engine in the next.
- **A long power cut can now cost a bidder its private results.** The hour for old seeds runs on in the dark. With 60 s for the hour and a cut of
  70 s, a bidder that came 7 s after the restart was told that the keys were gone. Before the change it read its result. No seed that a window needs can go.

Both were mended, and the probe of repeated votes is now a test. Two more checks read the mends and staged outages. The first, of 1dd2997, found that
seeds still aged while only workers were down, and never at a node whose pulse was much quicker than its peers'. Both are mended. The second, of 31f3d50,
found that they age while the listed gateways are down and other workers serve, or after a clock has stepped back. Both take three faulty operators or more, and
stay [limits](../docs/limits.md). It also judged a new test whose pulses we had changed after it failed: the stand-in worker was at fault, and the test
fails without its mend.

## On the final code

An independent check repeated the runs, once each, on **31f3d50**. Nothing failed. All 28 schedules kept all
16 rules and passed the audit: 1,694,086 sheets agreed, 252,673 late, and 4,007,553 results, in 19 minutes. The most sheets were late under
`wiped-in-clearing` (37.0%), `all-killed-early` (34.2%), `paused-over-the-close` (26.8%) and `workers-in-clearing` (16.6%). More than two fail in
the second. In the others, all were due in the last second.

The soak passed: 200 rounds, 37 faults, 843,048 bids, and 1,333 of 70,127 sheets late. Memory grew 1.08 and 1.04 times, where 1.15 is allowed.
The disks had 20.9 MiB for a record of 18.8.

Not every rule bites in every run. `timely` does not apply to the seven schedules in which more than two fail, and `never_guessed` applies only to
the five with an outage. No run lasts until seeds are erased, so these runs say nothing of the hour for old seeds.

All 28 planted bugs of `checks/bugs.py` were planted again on this code, and each was caught.
