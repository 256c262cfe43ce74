# 144: A late message split the first ceremony for good

**How it showed.** One operator alone gathered all signatures on a genesis, locked on it, and lost its disk. Everybody signed a second genesis with its successor. Then the dead process's
`Locked` reached three operators, who locked on the first. Four locked on the second, and no cluster was ever founded. Nobody cheated.

**Cause.** A node locked on any complete genesis that it had ever signed, whoever showed it.

**Mend.** It no longer takes one on the word of a peer with whose later draw it has signed since. Any other peer that shows the first genesis has never signed the second, which
can then never be complete. Three backers still suffice for any genesis.

**Test.** `a_late_lock_of_a_dead_process_does_not_split_the_first_ceremony` in `lab/tests/log`.

**Cost.** None. "Later" is the order in which a node signed. If two processes of one operator take part side by side, nodes could sign in different orders. We have not seen that split a ceremony, nor ruled it out.

It was found by a developer, while working through the leads in the log.
