# 1971 to 1979: Loads and results across versions of a rule

**Found by** an independent test of the mends of loads, on real processes. Each showed twice, and held without its trigger. 1974, 1976 and 1977 went with [the mend that was undone](1895-transfers-need-the-old-quota.md).

| finding | how it shows | cause, by reading |
| --- | --- | --- |
| 1978 | Two devices have one load. One has it awarded under the old version, in a round whose records a refounding loses. The other, under the successor, calls it `cancelled`, or takes a plain resume and has it **awarded again** | `transfer_out` never reads `uses.unrecorded` |
| 1973 | Another device posts a load's reference under the old version with a lower reserve, unsold. The load is not held, and is awarded at its own reserve | `transfer_out` passes over `Fate::Unsold` |
| 1972 | The successor adds a parameter. A load is called `awarded` for other freight that had its reference under the old version | `has_other_parameters` takes "cannot compare" for "equal" |
| 1971 | After two acceptances, `/v1/results` skips all of the middle version | `window_after` goes to the accepted version, and not to the next |
| 1975 | Under a quota of 0 postings, the old version's loads are neither cancelled nor expired | Both need a row of the quota |
| 1979 | After a refounding has reopened round 0, a resumed load is held again | Not traced. Round 0 has no window for postings, so its listing may pass for forgotten |

| finding | mend | test (cli) |
| --- | --- | --- |
| 1978 | A round whose postings are lost holds the load under whichever version it lies. Only `unrecorded` resumes it | `a_load_is_neither_free_nor_resumed_unasked_after_a_lost_round_of_the_old_version` |
| 1973 | A transfer compares the old version's auctions as the load's own version does. What cannot be compared counts as amended | `a_load_is_held_if_its_reference_has_run_with_other_terms_under_the_old_version` |
| 1972 | Parameters that cannot be compared may differ, so the load is `unknown` | `a_load_takes_no_award_whose_parameters_cannot_be_compared_with_its_own` |
| 1971 | The stream goes to the oldest version that has unread results | Only the finder's script |
| 1979 | A round that no window posts for has an empty listing | `a_load_stays_resumed_after_a_refounding_has_reopened_round_0` |

The four tests fail on 7c3fc36e, and the finder's five scripts now hold.

**Cost.** A true award under a version with other parameters makes its load `unknown`. A transfer reads the old version's rounds since the load was added. If those do not come in time, the load is held.

**1975 is open,** and no mend was tried. `a_load_is_cancelled_under_a_quota_of_no_postings` is expected to fail.

**Since mended.** A rule's version now belongs to a round ([2280](../2280-a-version-belongs-to-a-round.md)), so no load lives under two versions.
