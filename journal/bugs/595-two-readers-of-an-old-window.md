# Two readers of an old window get each other's answers (finding 295)

**How it showed.** An independent tester's carrier bid in 1,100 of 2,000 auctions of a rule with three stages. Eight rounds later four programs asked its agent for the results at once. With 3 of 8 fresh agents some were given all 2,000 in a later stage, and once the archive kept that. Every result was true and public, and none was missing. A single reader always got 1,100.

**Cause.** A worker answers a list of over 1,024 auctions of a forgotten round with all of the shard's. The mend of [287](587-late-results-listed-every-auction.md) therefore asks for the party's own auctions first. That orders the questions of one caller only. An answer does not say which question it is to, so one reader's wide answer passes for the answer to another's narrow question.

**Options.** At first no mend was written. Three were considered by reading the code:

- Readers take turns in the client. A reader is done once three operators agree, so the late answers of the other four could still reach the next.
- The agent fetches each window once for all who ask. That leaves the same late answers after a request that timed out, and any other process of the party.
- Each answer names its question. That removes the cause, but it changes the wire and what a worker keeps for a waiting party, so it waited for the next change of format.

**Mend.** The third. A gateway hashes the question as the bidder sent it, before it widens a long list, and tells watches apart by that hash. Each answer carries it, and a reader hears only answers to its own.
Shards know nothing of this. It costs 33 bytes in each answer, and one hash of the list for each `Watch`.

**Test.** `readers_of_one_old_window_at_once_have_the_same_auctions`, in `crates/client/tests/bidder/concerned.rs`. Its 15 readers showed the bug with each of six seeds. It now passes, with one shard and with four.
The planted bug `answer-to-any-question` takes the mend out.
