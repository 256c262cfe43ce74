# One administrator's slip took an operator out of eleven rounds (finding 283)

**How it showed.** An independent tester of the operator's tools had one administrator type `admin close --round 10` for `--round 0`. That operator then took no bid in rounds 0 to 10, past restarts, and `status` said that they were open.
Beside two operators that were down, every bid was lost. Three such administrators closed all eleven rounds, although the command had said that it takes five.

**Cause.** A close by hand is no motion. Like a clock, it acts on its own operator at once and for good, and on all earlier windows too. The command sent it for any round that was near, and described it as a motion.

**Mend.** An administrator that speaks for fewer than five operators asks for nothing until the window is the earliest open one, and says that it waits. So a wrong round comes to nothing if the command is given up. It says what a close does, and `status` shows one that its own operator has made.

That three operators close a window is the design (P23), as it is with clocks: two may cheat, so five cannot be waited for. The guide to running said five of every `admin` command, and now names this exception.

**Test.** `verify/scenarios/283-a-close-of-a-later-round.sh` showed both bugs without the mend.

**Cost.** Separate administrators must close rounds one by one. One that has five keys can still close several, at all those operators alike. The status has one more field.
