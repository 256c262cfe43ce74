# Two processes went on from a version that a caller gave (finding 159)

**How it showed.** An attack on [the mend for two processes](416-two-processes-of-one-party.md) found it. A caller of the library gave a very high version in one slot. A second process then amended that bid, and later the first did, both with versions of the client's choice.
The last amendment was reported as saved, and an earlier one stood. Nobody cheated.

**Cause.** Above its range a process jumps by a random amount from the highest version that it knows. So there a later reservation says nothing about whose version is higher, yet the bid was judged by the reservations alone.

**Mend.** A sheet with a version beyond its range is also held against the party's sheets at five operators. It is contested if another process's is as high.

**Test.** `if_two_processes_go_on_from_a_version_that_a_caller_gave`, in `crates/client/tests/bidder/versions.rs`, fails without the mend.

**Cost.** Each such sheet waits for a reading of the party's sheets. Sent again, it jumps again, and may be contested more than once. A new process goes above them all.
