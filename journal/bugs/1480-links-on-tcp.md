# Links that cannot use UDP are slow under loss (finding 1480, open)

**How it showed.** A review of the documents and the journal listed it. Links that stay on TCP slow badly when packets are lost. A path that limits UDP loses 7 s and its link each time that QUIC is tried.

**Mend.** None has been tried yet.

**Test.** None shows it. It takes real sockets.
