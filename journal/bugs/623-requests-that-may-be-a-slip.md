# Requests that may be a slip (findings 323 to 326 and 329 to 333, in the API)

**How it showed.** In a trial of the board, a file of loads that was uploaded again just after the close was posted again, and one load went to two carriers. Another upload replaced saved postings without a word. A standing bid that matched no open
load was kept unseen, and later bid $1.85 for 880 miles. [The page now asks](622-clicks-that-nobody-meant.md), but a script makes the same slips, and faster.

| option | against it |
| --- | --- |
| Only the page asks | Programs are not helped, and the page cannot know what another folder has posted |
| Send, and warn in the answer | The load is posted by then |
| A preview, and a token that the real request must bring | Two requests for every posting, and state between them |
| **409 with the rows and the flags that would confirm them** | A program that reuses references must say `repost=true` |

**Replacing.** A row with the very values that stand is no doubt, so a repeat stays safe. It is still signed anew: to leave it out would show everybody whose terms had not changed ([542](542-a-repeat-costs-quota.md)). `PUT` names its reference, and so replaces by default.

**Posting again** goes by the reference. Equal parameters would be a poor sign, since two like loads are common. Six rounds were proposed, but a file is as easily uploaded again after lunch, so it is 1,000: 8 bytes of memory for each posting.
The look and the signing must be one step, or two uploads on either side of a close could each find nothing. So a posting's slot in the order of requests is its reference, without the round.

**Odd values.** The agent knows no rule, and cannot say that 0 miles or a past date is wrong. It asks.

**Standing bids.** `limits` must be given, so a slip cannot mean every lane, and `search` has the board's words. One that matches nothing is refused with a sentence that spells out its price.

**A revoked party** learned nothing until the close, since one operator's refusal settles no sheet.

| option | against it |
| --- | --- |
| Infer it from refusals | It comes only after a bid has been signed |
| The agent asks now and then | Steady traffic from every party, for a rare event |
| A field of the calendar | That is one frame for all parties, and appeals sign its hash |
| **Each gateway says so unasked, and t + 1 are believed** | One more kind of reply |

**Terms** that went with a posting are now among the bids once that version is listed, and an award has its poster's reference. Both come from the round's outcomes, which the agent archives before the operators forget them.
