# `review` showed no revocation of a bare key (finding 1706)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. A revoked `carrier-1` applied with `--keep-party` and a second role. `review` had no `revoked`, and `accept` admitted the second role.

**Cause.** `review` asked only about accounts, and this one did not exist yet. No request told of a bare key.

**Mend.** The registry has the request `Revocations`, and `review` asks it about each key that is to be taken over.

**Cost.** A gateway of the previous release hangs up on it. Until five operators have upgraded, `review` of such an application waits ten seconds, and warns that not all revocations are shown.

**Test.** `a_review_shows_that_the_key_to_be_taken_over_is_revoked` (cli).
