# Leads in the log that were ruled out

Those that were real are [142](bugs/442-a-laggard-held-the-whole-log.md), [143](bugs/443-told-before-five-had-seen-it.md), [144](bugs/444-a-split-first-ceremony.md) and [145](bugs/445-one-operator-stopped-the-renewal.md).

- **Cheaters that spin consensus epochs.** Two ended over 750 epochs in 100 s of the simulator, which emptied the purses for them, while each honest operator restarted once.
  No honest entry took 5 s, and most took 10 ms. The test is `cheaters_that_spin_epochs_until_every_purse_is_empty_hold_up_nobody`.
- **Cheaters that draw empty blocks from honest leaders.** With one honest node paused, two cheaters let nothing become final for 200 s. The doubling timeouts held that to 342 views, a fifth of each purse.
  The waiting entry was final 5 ms after the node came back. A stall of hours was not run: the threat model gives 43 s for it.
- **Floods of true `Continuation`s.** Two cheaters sent 14,000 each for one shard. One of each became final and voided the rest, and no motion meanwhile took over 11 ms.
  The test is `lab/tests/log/continuations.rs`.
- **Blocks of forged signatures that keep every ledger busy.** A voter stops judging a block once its leader's purse is empty, which is after about 190 signatures, and a refused block is not stored.
  So a restart checks only what the purses have paid for. `lab/tests/log/stuffed.rs` shows the refusals.
- **A long lot that is in memory twice, cannot be appended, or is read whole for each question.** These went with [65](bugs/365-one-long-lot.md). The tests are
  `what_waits_to_become_final_is_bounded_and_the_rest_follows` and `no_journal_grows_with_a_lot_and_the_lot_can_be_read_back_in_pieces`.
- **A cheater that keeps a declined motion's certificate for later.** That went with the mend of 42, and `one_cheater_cannot_enact_a_motion_that_was_declined` tries it.
  No cheater of the lab put an enacted motion into a final block any more, since it costs 64 KiB. `lab/tests/log/replayed_motion.rs` now does.
- **An announcement with a padded tag, which the ledger would take and the log would not.** By reading, both tell an entry's kind with the same decoder.
