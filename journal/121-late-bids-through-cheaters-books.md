# Late bids through cheaters' books

## The problem
An independent attack staged this on the intake alone. One honest operator is slow. The four other honest ones seal on time, and
the two cheaters sit on their seals, so nothing enters the log. Five minutes later a friend sends the cheaters an amendment. They seal,
the amendment counts, an honest bid of the same moment is refused as late, and nobody is named.

No bid leaks, since nothing is computed before the set is fixed. But the friend bids on five more minutes of news.

## What we considered
We worked these through on paper. None was built, because each fails on a case that is easy to write down.

| option | why not |
| --- | --- |
| Count a sheet only if three of the five sealed books have it | It loses saved bids. Of five receipts, two may be from cheaters who then omit the sheet, and two from honest operators whose seals are not among the first five. One book is left. |
| Hold a book only if the holder had all its sheets before its own close | An honest operator that was cut off from its peers has sheets that nobody else has, and it may not drop them, since it gave receipts. Its seal would never be held, and with two dead the window would never close. |
| Have each book carry proof that its sheets were timely | The only proof is three operators' receipts. An operator does not see the others' receipts, and an honest sheet may reach just one operator. |
| After the seals, vote on which thinly held sheets anybody had before the close | The one honest book that has a saved sheet looks exactly like a cheater's book with a late one, until the two missing honest operators speak. Waiting for them gives up on two faults, and the vote is another hop in every close that a sheet races. |

The cases have one root. To the operators who decide, a world with a saved sheet in one honest book and a world with a late sheet in
one cheater's book can look the same, and in the first the sheet must count.

## What we chose
The gap stays, and is in the threat model. `bulkhead audit` lists each sheet that counts on fewer than three of the sealed books, with its
party and those books. A sheet in three books was in an honest one. The list needs nothing new in the record, and costs the close nothing.

It is a lead for a person, and no evidence: honest sheets that race the close are on it too. It has one blind spot that we know of.
An honest operator that restarts adopts its peers' books, a cheater's among them, and so can become the third book of a late sheet.

The work on outages ([120](120-an-outage-moves-the-close.md)) could have widened the gap. In a first design, an operator that had seen
an outage went on taking bids past the close while it waited for the log. The slow honest operator of this attack would then itself have been
that third book. It now gives no receipts until the log has moved the close.

## Later
This took for granted that five prompt honest seals reach the log at once. One cheater that stalled the log did without the slow operator.
See [152](152-a-stalled-log-gives-no-time.md).

A sheet that is made after the close no longer counts: see [361](bugs/361-a-late-bid.md).
