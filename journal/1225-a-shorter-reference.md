# A shorter reference

## The problem

ARCHITECTURE.md and six pages of `docs/` had 58,900 words (`wc -w`). They had grown by a sentence for each mend, so they were exact and hard to use.

- Nobody could set up a cluster from one page. Keys were in `deployment.md`, the ceremony in the runbook, and the only `admin deploy` under "A new version of a rule". No page showed an operator how to admit its first bidders.
- The runbook's thirty sections were in the order in which they had been written.
- The moved close was told in the protocol, the threat model, the limits and the runbook. The messages were listed twice, and their enums document them a third time.
- Repeats had drifted. The limits said that one shard clears all groups, and that a live audit starts at the genesis. Neither was true any more. Two pages gave different limits on open files.
- M1 and M2 each named two rules.

## What was done

Each kind of statement has one home, and the other pages link to it.

| kind | home |
| --- | --- |
| a rule | `docs/protocol/`, by subject |
| what cheaters can gain | the threat model |
| what is slow or missing without cheaters | the limits |
| what to type | the runbook, by occasion, after six steps of setting up |
| a setting or a quota | `deployment.md` |
| a measurement | `performance.md` |

What no reader of the manual needs moved here word for word: [side arguments and impossibility proofs](1226-arguments-beside-the-rules.md), [pacing, prices and old measurements](1227-pacing-and-prices.md),
[the attacks that became tests](1228-attacks-and-their-tests.md) and [our departures from the papers](1229-where-we-depart-from-the-papers.md). The second list of messages, and that of modules, are left to the code.

`verify/docs.py` refuses a broken link, a repeated label, and a module that cites a rule on the wrong page.

## What missed, and what was wrong

The aim was half the words. The result is about 43,000, and the pages that an operator or a customer reads fell from 34,500 to about 21,000.
The rest is the protocol. Its labelled rules could have gone into the modules, but one rule often spans three crates, and the arguments for the promises need them side by side.
Shortening their sentences would have dropped conditions that safety rests on. So they stay, less their timers.

Running the new steps found two mistakes in the draft. `--first-close` takes Unix time, and no date. And 200 GiB, which the old page gave as what `lane` could take, cuts a shipper's default quota to 24 sheets.
With 500 GiB it is 92, with 1 TiB 223, and from 2 TiB 301. The runbook now asks for 1 TiB.
