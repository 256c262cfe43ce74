# Loads starved under short quotas

**Found by** an independent test of the agent.

**How it showed.** With a quota of one posting, a load that had run once never ran again while new ones came. With a quota of one sheet, no load was listed after the first round.

**Cause.** Loads were sorted by their last run, and none came before any. And the agent did not know its quota of sheets: it used one for each of its requests of 1, 2, 4 loads, and sent terms into the next round for postings that then found no sheet.

**Mend.** Loads go by the round in which they became due. From protocol 13 on, the gateway tells a poster its quota of sheets. The agent sizes its first request so that doubling ends before the sheets do, and nobody sends terms for a posting that has no room.

**Other ways.** To learn the quota from refusals was weighed. The agent would forget it as soon as it had stopped being refused, or else never notice that it was raised.

**Cost.** A posting by hand beyond the quota of sheets gets 422, where it stayed pending. The mend for sheets needs protocol 13.

**Test.** `loads::changes::a_load_that_has_run_does_not_starve_behind_new_ones` and `one_sheet_a_round_is_enough_for_all_loads` (cli).
