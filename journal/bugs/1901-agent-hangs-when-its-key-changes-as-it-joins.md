# An agent hung if its key was replaced while it joined (finding 1901)

**Found by** an independent test of later keys and the rolling upgrade. 8ac24a05 has it too.

**How it showed.** `account replace-code` and `account remove-device` were run back to back. Another device's agent then said `unreachable`, sent nothing, and stayed so until it was restarted by hand.

**Cause.** No operator answers a replaced key. `Client::start` notices a replacement up to the welcome, and `Attendance::read` once the agent has joined. In between, the agent waited for the calendar and watched nothing.

**Mend.** All of the join after the welcome ends with the key, as reading does. The agent then fetches the new key and begins again. It costs nothing.

**What failed.** The first test turned every calendar into `KeyReplaced`, and passed without the mend. It now waits until the agent has opened its archive.

**Test.** `tests::joining` (agent).
