# A forgotten posting seemed never to have run

**How it showed.** An independent check compared each agent's list of postings with the results. For old rounds, a folder that had been restored gave `"status":"saved"` and `"outcome":null` for postings whose auctions had run.
The API says that null means that no version counted. No disk need be lost: it is enough that the agent is away for some rounds, and the archive then kept that answer.

**Cause.** Operators keep the outcomes of about four rounds. The agent took "forgotten" for an empty list. The command line already said that only the public record can tell.

| option | against |
| --- | --- |
| Fail, as the command line does | The postings and their statuses are known, and would be hidden too |
| Match the postings with the results by their parameters | Two loads may have the same ones, and administrators may list auctions for the party too |
| Work it out from the public record | It is the whole mend, but takes the log. Not built |
| **The fate `unknown`** | It tells the truth, and no more |

Such a posting still counts as one that may have run, so posting its reference again needs `?repost=true`.

**Test.** `an_agent_that_was_away_for_many_rounds_does_not_deny_that_its_auction_ran` fails under the planted bug `forgotten-posting-never-ran`.

**What is left.** By a reading, the awards of such a round have no `reference`, and its list of bids lacks the terms that came with the postings.
