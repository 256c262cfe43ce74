# A following audit went blind, and unchecked rounds were called sound (finding 1626)

**How it showed.** An independent test of the operator's tools found it. After a refounding, or a rotation of its key, `audit --follow` ran on and checked nothing. `--from-round 0` said "sound from round 0 on" of the rounds since the refounding alone.

**Cause.** It waited for the next window, and for nothing else. Its report repeated the round that was asked for.

**Mend.** It begins anew with a cluster's successor, or with an account's new key. Once in each `--patience` it greets the operators afresh: it exits with 1 if they refuse its key, and warns if they are silent. Every report names the first round that was checked.

**Test.** `an_audit_follows_through_a_refounding_and_ends_when_its_key_is_rotated` (cli).
