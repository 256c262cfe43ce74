# A shard's overtime outlived its schedule (finding 107)

## How it showed
It was found by reading, and then staged. A network that kept failing used up a shard's overtime, and the administrators put the close off. An outage of the last 10 s before the new close moved nothing.

## The cause
A worker sees no more outages once it has taken bids for three least times past the scheduled close. It kept that count when the scheduled close changed.

## The mend
A schedule that puts the close off begins the count anew. Only five administrators can make one, so cheaters gain no time by it.

## The test
`an_outage_in_the_new_rush_moves_the_new_close`, in the intake. It fails without the mend.

## What it cost
Nothing.
