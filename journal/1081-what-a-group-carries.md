# 1081. Stages and state for groups

## The problem
A rule with groups could have one stage, so a limit on trucks could not be joined with a confirmation. A round could list a key of state once, so a shipper with a scorecard could post one load a round.
Both follow from the carry being an auction's.

## Stages
| option | why not, or why |
| --- | --- |
| Each auction carries a copy of what was gathered | The square of the group, in bytes and in the later stage's gates. The bound for such copies was 68 kB for 40 auctions and 6.6 MB for 400 |
| A carry for the group | New pads, and changes to records, their transfer and the audit |
| **The group's first auction carries it, even if it has aborted** | Built. It holds the group's inputs in the same way, and every pad is still named by an auction |

`across_group` may not follow an `abort` statement of an earlier stage either. Otherwise a bid's value would decide a gathered list's length, which the labels and `explain` do not follow.

## Several auctions of one key
| option | why not, or why |
| --- | --- |
| Run them one after another | It is what `loads += 1` suggests. But the exchanges would grow with the busiest key, which a poster chooses |
| The last auction's value wins | Loses the others' changes without a word |
| Add up the changes | Right for counters only. Two auctions could each spend a whole budget |
| **The state is the group's, and all must leave the same value** | Built. The compiler refuses a value that follows from one auction alone, and the validator checks that again after selection |

The state is the group's exactly if the two keys are equal, so neither `Compiled` nor the ledger has a new field. `loads += 1` passes the check, and counts the group once.
So equal keys are refused unless the source says `state per group`, and the message explains the difference.

## What went wrong
- The group's variables first lay among the first auction's own. If an equivocation aborted that auction in the next stage, its own were not read, and the group's were read from the wrong place.
  The examples and the random programs passed. A three-stage rule with frequent aborts found it. The group's now come first.
- The footprint still priced a copy for each auction, until a test compared 40 auctions with 400.
