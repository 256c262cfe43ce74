# A bidder kept a file open for each unread round (finding 290)

**How it showed.** An independent tester bid with `--round R bid` and read with `--round R results`, under a limit of 128 open files. At round 110 `bid` hung, and from then on every
command on that folder said that too few operators answer. An agent on a new folder that was asked for the bids of its past rounds ran out of files likewise.

**Cause.** Only marking a round as read closed journals, and neither of those uses marks one. A client opened every unread round's journal at its start, and kept it open, as it did any journal that it appended to.

**Mend.** The journal writer keeps eight journals open at most. To open another it syncs and closes that of the earliest round.

The same symptom had a second way in. The command's `--patience` covered the whole start, so a folder that took longer than that to read was as unusable, and the operators were blamed.
The patience now covers only the wait for the operators (`Config::start_patience`).

**Cost.** A journal that was closed is read again when a record is next appended to it. A start still reads every unread round, so it gets slower until a plain `results` is run.
A command whose own disk hangs at its start now waits for it, as it always did once it had started.

**Test.** The four in `unread_rounds` (client). Three failed with too many files open, and the fourth failed with the patience around the whole start. The tester's script now passes at a limit of 128.
