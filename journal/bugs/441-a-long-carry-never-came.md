# A long carry might never come (finding 141)

## How it showed
Sixteen readers of one operator asked a shard for a carry of 96 MiB, as that operator's shards do when they list new keys. Some had none after 150 s, where their allowance covers all in 45 s.
And if a source took over 10 s to begin, as it does when it must read a long record first, both sides gave up. With every source that slow, the rule had no further result.

## The cause
A source waited for the operator's debt, and then charged for the whole carry, even if its reader had given up meanwhile. Four such charges made the next four wait too long as well.
Both sides gave the first frame a fixed 10 s.

## The mend
A source stops waiting when its reader hangs up, and charges only a reader that is still there. It gives the reading of its record 150 s.
A reader doubles its wait for an operator each time that the first frame has not come. It asks the others meanwhile, so a silent cheater gains nothing.

## The tests
`those_who_give_up_on_a_carry_do_not_keep_their_operator_in_debt` and `a_carry_is_sent_although_its_record_takes_long_to_read` in `lab/tests/records`,
and `state_moves_although_every_source_is_slow_to_begin` in `lab/tests/state.rs`.

## What it cost
Nothing that was measured.
