# A version that a caller gave outranked a later amendment (finding 249)

**How it showed.** In the simulator a process signed a bid under the version 2^60 while it was cut off. Another process of the party then had an amendment saved. The first sheet arrived afterwards, and stood.
[The mend of 173](473-a-jump-out-of-every-range.md) had named this from a reading, and a developer showed it.

**Cause.** A process goes above every range that was granted, and above every sheet that it is shown. A given version can lie above all ranges, in a sheet that nobody can show yet.

**Mend.** No reservation can cover such a version, since a range begins with a height of the log. So `Client::submit` refuses a given version above 65,535. Those up to that are below every range.

A workload's versions have 64 bits, and `run` and `load` must send them as they are. They use `Client::replay`, which has no such limit. Their parties are made up, and nothing chooses a version for them. A library's caller that used `replay` for a real party would have the old risk.

**Test.** `no_version_that_a_caller_gives_outranks_a_later_process` in `client` fails without the mend.

**Cost.** A caller that gave larger versions, such as times, must count from 1 or let the client choose.
