# Two fast clocks let cheaters put a close off (finding 1470, partly open)

**How it showed.** A review of the documents and the journal listed it. If two honest operators' clocks are far ahead, two cheaters can put a close off by as much. `admin schedule` undoes that.

**Cause.** An operator trusts its clock once three peers have reached its time. The other fast clock and the cheaters are three.

**Mend.** None has been tried yet.

**Test.** `two_fast_clocks_and_two_cheaters_do_not_put_a_close_off_for_a_day`, in `intake`, is expected to fail.
With one clock a day fast the close moves by under a minute, and with two by 86,416 s.

**Mended while the other three are up**, in [3021](../3021-a-close-moves-by-what-was-lost.md), and the test passes. It now takes a fifth fault: one of those three must be down too.
