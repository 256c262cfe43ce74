# A newcomer's trial

**The question.** The manual had been cut by a third, the changelog to 1,300 words, and the set-up to five commands. Does somebody who knows only those pages get through, and does an upgrade lose anything?
A model that wrote none of the code tried it, on real processes and in Chromium, with the tests' profile on four busy cores.

## What was tried

| what | how | outcome |
| --- | --- | --- |
| The board and the phone | Joining by a forwarded mail, posting, changing, cancelling, a network, a standing bid, confirming, a backup's win, a suspension, a second device and its removal, a colleague, a proof | Every winner and price was right. Some sentences were false |
| Files | 136 variants of a file of bids and one of loads, as dry runs | 73 gave the same answer, and 14 differed first in a row number or a note. 49 were refused. The messages for the loads' 23 name the row, the column or the cause |
| The staff's pages | 402 applications, a motion of 3,000 parties, a rule of 160 kB, three operators down | They worked. [4141](4141-the-staffs-page.md) has what they got wrong |
| An upgrade from 4760f03e | Three rules and a successor, accounts, a token, a standing bid, webhooks that were behind, cold stores, a round stopped while it confirmed. `refound` was killed at rising delays, and in the first run the agents too | No award, saved bid or proof was lost. Nothing was awarded twice, with a restored folder or a new device either |
| The same with a schedule and five operators, with two workers each, with tiny quotas, and with 2,500 loads | One run each | See below |
| The archives of 5a4d5fe7 and 8ac24a05 | By the runbook, with kills | Both opened and cleared their open rounds |
| The old manual | Its commands, every `--help`, and both `/openapi.json` | Six changes had no step in the changelog |
| The package | The demo, the five commands on seven addresses, a lost disk, a new key, a new operator | One stumble |

## What it found

The worst finds were in the step for loads after an upgrade. Its tests had asked whether a draft can be resumed, and not whether a user who follows the step once ends up with all of the loads running.

- **Most repeating loads were not yet drafts when the user resumed the drafts.** The old release ran a load in every second round, so it was nearly always in auction or posted. It ran once more, was announced as `load.expired`, and only then became a draft.
  The first answer was a sentence, to repeat the step later. It left the false event, so `resume` now takes such loads at once. A second trial showed them running on.
- **That mend makes another event common.** Resuming is a change, and a change whose load is awarded meanwhile is refused. So `load.refused` followed `load.awarded` under one reference. That event is now called `posting.refused`, which this trial did not run again.
- **More drafts than one round's quota could not be resumed at all**, since a request went whole or not at all. Resuming them one by one was a wrong guess: each request takes a sheet, and that quota ran out instead. `resume` now takes as many as fit.
- **Rounds that are missed during the stop run for seconds each**, before any bidder has the new release. The runbook now puts the next deadline off first.
- **A motion showed only 32 bits of a key that it admitted**, so approvers could not check it. It now shows whole keys.
- After one start without `--replaces` on a new disk, a start with it left the worker stopped until it was run again. A second trial needed only one.
- The pages still said that rivals can read a contact. They told a carrier that a load was offered to another when it was offered to nobody.

Three suspected faults were the trial's own: quotation marks that a dump of the page's text lacks, a browser's question that the script dismissed, and output files that were taken for inputs.

## Not tried

A phone's storage from an old release, real phones, systemd, and a cold store on S3.
