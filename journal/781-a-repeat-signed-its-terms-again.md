# A repeat signed its terms again

**How it showed.** A shipper with a quota of 10 bids uploaded six loads with terms, under a name, while three workers were paused. The agent answered 503 after 20 s. The workers woke, and the same request was sent again, as the guide says.
It got 409 for the quota, and the loads could not be posted for that round. That is [finding 242](bugs/542-a-repeat-costs-quota.md) again.

**Cause.** A name was kept with the posting, which is signed only once the terms are saved. That was thought to matter only for a crash between the two. But an agent signs terms in an outage too, gives up, and would sign more at every repeat.

| option | against |
| --- | --- |
| Use the first terms only if the values are the same | The record would show whether a secret value had changed |
| Keep the versions on disk, and post under them after a restart | The folder may be a backup, whose original has posted under them. Two sheets with one version are equivocation |
| Sign the posting with its terms, keep it on disk, and hold it back until they are saved | It is safe, and would cover crashes. But the two are in different rounds' journals, and a restarted agent reserves a range, which contests the held sheet unless V6 covers that too. Not built |
| **The process remembers the name with its terms and versions** | It does not outlast the process |

The repeat waits for the first one's terms, and signs the first one's postings. Their versions are the old ones, so it undoes no later change or withdrawal. If the terms are refused or contested, the name is free again.

**Tests.** Two in the client's `names` fail under the planted bug `repeat-signs-its-terms-again`. On real processes the case above now ends with six saved postings.

**Open.** After a crash between terms and posting, a repeat still signs the terms once more. Nothing saved is lost, and a refusal is told. `nor_does_a_repeat_after_a_crash_between_terms_and_posting_sign_more` shows it, and is expected to fail. The third option would mend it. It has been [mended since](831-bidding-as-one-state-machine.md#a-repeat-after-a-crash-between-terms-and-posting), by the second option with a fixed salt.
