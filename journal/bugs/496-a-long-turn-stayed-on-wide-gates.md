# A long turn of a loop stayed on wide gates (finding 196)

**How it showed.** An independent tester of the compiler's and engine's mends put 1,000 unrolled steps into each turn of a loop over two bids. At 12 ms and 10 Mbit/s `explain` said "at most 228.9 s".
Every operator then sent what takes 380 s on that link.

**Cause.** There were two. The engine asked whether loops had spent enough on wide gates only before a turn, so a turn of any length stayed wide. And the price counted the products of those gates, but not the
inputs that they open. With only the first mended, the rule still took 235 s.

**Mend.** Inside a loop the engine asks after every statement, and after every step of a sort or a search (`Machine::end_step`). The price counts two bits for each wide product, as the price of traffic already did.

**Test.** `a_long_turn_of_a_loop_stays_within_its_price`, in the engine's `prices`. In the tester's run the operators now send what takes 143 s, in 14,785 exchanges, and the bound is 309.4 s.

**Cost.** On wide gates, the bound of a rule with a loop rises by up to 0.8 s at 1 Gbit/s, and 81 s at 10 Mbit/s. A long turn takes more exchanges: 14,785 for 12,001 here. The bounds of Tidewater's rules are as before.
