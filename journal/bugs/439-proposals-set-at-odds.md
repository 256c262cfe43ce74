# Two cheaters set three witnesses' proposals at odds (finding 139)

## How it showed
It is the scene of [354](354-clocks-held-back.md): after a power cut, three honest operators were back and two came a minute later. One of the three had a clock that was 2 s fast, where 5 s are allowed.
The cheaters answered that one's heartbeats late. The three proposals lay 6 s apart, the witnesses used up their overtime, and the shard sealed with no move.

## The cause
A proposal allows 1 to 5 s for the log, by the round trip to the fourth nearest peer. With two honest peers up, that is a cheater. So cheaters could use up 4 of the 5 s by which proposals may differ.

## The mend
A witness that finds that the reports make no move allows just 1 s for this close. Only such proposals count as being at odds, its own and its peers'.
The second half is needed since cheaters can keep one witness from seeing that all have had their say. It also covers the addition for a slow log, of [380](380-a-close-that-moves-for-ever.md).

## The test
`two_cheaters_cannot_deny_an_outage_by_seeming_far_away_to_one_witness`, in the intake's `broken_rush`. It fails without the mend.

## What it cost
Between operators that are really far apart, such a move may leave too little time for its rush, and be followed by another.

It was found by a developer, while working through the leads about intake.
