# Saved postings were dropped when their poster's room was given away (finding 1631)

**How it showed.** In an independent check of clients' requests against the promises. A rule with persistent state had promised all its room for keys. A shipper saved 50 postings, and was revoked or given a lower quota.
A newcomer was admitted in its place. Only 14 postings were listed, and 36 ended as `too_many_keys`.

**Cause.** The room that is kept for posters goes by the quotas of the rounds that are not open. A posting under a quota that had ended got only what was kept for nobody else.

**Mend.** From protocol 13 on, a posting's key is judged by the quota of its own round alone. The keys can then exceed the capacity's figure, but not what it pays for: wherever parties post, it is priced for twice its auctions.
At most three rounds await their listing, each brings at most two quotas, and a quota has room for 16. So the excess is at most 3/8 of the figure, and no change that adds keys is accepted while there is any.
The ledger refuses a smaller capacity whose surplus would not cover those rounds.

| option | verdict |
| --- | --- |
| Keep the room until the open rounds are listed | Not built. `admin admit` lowers default quotas and admits at once, and would be refused halfway. With closes by hand, it would stay so |
| **List the postings from the surplus** | It refuses no admission that was accepted before |

**Cost.** After an excess, a poster's admission or a listing of new keys needs a larger capacity or lower quotas. A cluster on protocol 12 keeps the bug until it is raised.

**Tests.** `saved_postings_are_listed_although_their_posters_room_for_keys_has_gone_to_another` and `the_capacity_pays_for_the_keys_of_saved_postings_until_they_are_listed` in `protocol`.
