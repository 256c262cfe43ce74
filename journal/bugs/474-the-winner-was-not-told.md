# The winner of a rule with stages was not told (finding 174)

**How it showed.** An independent tester of the clients played `best_and_final`. A carrier opened lowest, left its price as it was, and won. `bidder results` and its agent showed it the first stage only.

**Cause.** A worker sends a party the auctions in which it has bid, is a parameter or gets an output of its own, and it looked at one window at a time.

**Mend.** The client asks each later stage for all the auctions that it got in the stage before. If it has not just had that stage, it fetches it again, so a lost folder makes no difference. Workers need not read an earlier stage's record to answer.

Two siblings are mended too. Persistent state can name a winner that has no bid in the round at all, so for such rules a worker also sends an auction to the parties that its public outputs or its abort name.
And an agent that was restarted with `--all` served the shorter results that it had archived before. The two kinds now have files of their own.

**Tests.** `a_bidder_of_the_first_stage_is_told_of_every_later_one` and `a_winner_from_an_earlier_round_is_told_that_it_has_won_again`, in `crates/client/tests/bidder/concerned.rs`, and `one_partys_results_do_not_pass_for_everybodys` in `agent`, fail without the mend.

**Cost.** A process that starts with a later stage fetches the earlier ones first. For a rule with persistent state and a party in a public output, a worker decodes those outputs once before it serves them. Neither was measured.
