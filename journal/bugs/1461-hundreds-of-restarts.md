# Hundreds of quick restarts slow the next ones (finding 1461, open)

**How it showed.** A review of the documents and the journal listed it. After about 400 quick restarts, the log takes only a few a minute from that operator.

**Cause.** Each restart is paid from the leaders' purses for that operator, which bound what a cheater can add to the log, and which only time refills.

**Mend.** None has been tried yet.

**Test.** `a_node_comes_back_promptly_however_often_it_has_restarted`, in `control`, is expected to fail.
After 416 restarts, the next took over 10 s.
