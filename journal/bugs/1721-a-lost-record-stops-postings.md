# 1721: A record that a refounding had lost stopped postings and the list of awards

**Found by** an independent test of the mends.

**How it showed.** One old record was deleted from all disks before the reports. Afterwards a shipper on an empty folder, or on a whole one that 8ac24a05 wrote, got 503 for every posting. A carrier on an empty folder got 503 from `/v1/awards`. 8ac24a05 answered both.

**Cause.** Since the mends of 1326 and 1401, a folder reads every round since its party's admission. No client was told that a round is lost.

**Mend.** Rule G10. A worker gives up a record from before a refounding once no peer gives it, and tells a party that asks. On the word of five, the client's reading ends with `Error::Lost`.
The agent archives the stage as lost, tells of it, and goes on. It asks once more at each start.

Lost never passes for "not awarded". A load that may have run there is `unknown`, its reference counts as awarded, and a standing bid counts its bids there as won.
If the lost record is the one with the postings, their terms in the next round still name the references.

| where the loss could be stated | why, or why not |
| --- | --- |
| In the genesis, under the plan's five signatures | Clients of 8ac24a05 could not read that welcome |
| In the successor's first ledger | It misses clusters that are refounded already, a record that a cheater claims and withholds, and one that a cold store turns out to lack |
| By each worker, after a search | Chosen. It rests on silence, so it can be wrong. That is safe only because nothing follows from a loss but caution |

**Cost.** The first reader waits some seconds for the workers' search. If only operators that are away have the record, loads become `unknown` although it comes back. Such a load runs again only under a new reference.

An empty folder cannot know a reference whose posting's record is lost, if the posting had no terms or the next record is lost too. So it [asks about every new reference](1913-a-load-cancelled-in-a-lost-round-is-taken-again.md).

**Tests.** `a_new_folder_can_post_although_an_old_record_is_lost`, and `disaster::lost_rounds` (cli).
