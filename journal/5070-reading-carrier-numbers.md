# Reading carrier numbers

**The problem.** A carrier number is free text in a signed profile, and decides who is invited and who may open an account. It was [misread](bugs/5070-a-carrier-number-was-misread.md). Profiles that the ledger has cannot be changed, and some may share a number.

| option | why not, or why |
| --- | --- |
| Check only in `apply` and `accept` | It needs no new protocol. But an older command or two acceptances at once would get round it, and the directory would still join the digits |
| One register and one run of digits, and nothing else | Most carriers have two numbers, and a certificate says `MC-123456-C`. They would be refused for what is true, and older profiles would hold no number |
| Take any word for a register, and let unknown ones clash with all | A slip such as `carier-100003` would be a number |
| **One reader, which also says whether it is in doubt** | Chosen. New text is refused if in doubt. An older profile holds every number that the reader finds in it |

A log of protocol 14 must replay to the same ledger, and clients need three equal answers from operators on two releases. So the old reading stays in `joined_numbers.rs` until the format changes. The index has both readings, which are the same entry for nearly every account. Clients ask the directory in a plain spelling and read its answers again, so their lists are right before the raise too.

**The cost.** An account that wrote digits alone keeps those digits from every register, until it applies again with its own. A register other than the six must be left out.

No figure was measured.
