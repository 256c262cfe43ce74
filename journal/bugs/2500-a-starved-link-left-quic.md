# 2500. A link between workers that were short of cores was ended

**Seen.** `a_link_that_is_idle_or_is_not_read_stays_on_quic` failed once on a busy machine. With 24 copies on one core, 17 failed.

**Cause.** A stream that creeps gets a trial against TCP ([467](467-a-path-that-limits-udp.md)). The trial's filler is neither encrypted nor read, so it needs almost no processor.
A starved receiver therefore took its own slowness for a path that limits UDP, and ended the link in the middle of a transfer, when it could least afford that.

**Mend.** While the stream is behind, the receiver adds up how late a timer of 50 ms fires, together with its waits for the reader. At one second it holds no trial. All 24 copies then passed.

**Left.** A receiver cannot see that the sender alone is starved. That link still moves to TCP, which costs the sender less.
