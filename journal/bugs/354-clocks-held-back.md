# Two cheaters denied an outage by holding clocks back (finding 54)

## How it showed
After a power cut over the close, three honest operators were back, and two started a minute later. Every honest clock was right. The cheaters said that it was 1970.
The shard sealed with no move, and every waiting bid was refused as late.

## The cause
An operator whose clock is far ahead of the third latest of its peers' goes by that one. With only two honest peers up, it is a cheater's. So no honest proposal was later than the close, and the reports made no move.
That passed for reports at odds, as with a slow honest clock, so the witnesses used up their overtime and sealed. [177](../177-a-close-that-is-true.md) had said that holding the time back only delays.

## The mend
A witness that goes by its peers' clocks has not had its say, and its report does not count towards being at odds. That holds for our own report and for a peer's, since cheaters may deceive only some.
The wait ends when one more honest operator is up.

That alone would make three witnesses, of which one has a fast clock and one a slow one, wait for a sixth operator. So such a report does count if three live operators are over 5 s behind its signer's clock.
One of the three is honest, so some honest clock is wrong, and two cheaters cannot bring that about.

## The tests
`nor_can_they_by_holding_back_the_witnesses_clocks` in the intake, and `nor_can_they_by_holding_back_the_clocks_of_those_who_are_up` in the lab's `outages`. Both fail without the mend.
`nor_do_they_if_another_of_them_has_a_fast_clock` shows the second half.

## What it cost
If exactly five operators are up, and exactly two of them have clocks that are over 5 s slow, witnesses whose reports make no move wait for a sixth operator, or for the clocks to be set. To them this looks just like the attack.
