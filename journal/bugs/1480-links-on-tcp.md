# Links that cannot use UDP are slow under loss (finding 1480, open)

**How it showed.** A review of the documents and the journal listed it. Links that stay on TCP slow badly when packets are lost. A path that limits UDP loses 7 s and its link each time that QUIC is tried.

**Mend.** None has been tried. To go back to TCP on the same link, a sender would have to keep every frame until its peer has read it.

**Test.** `a_link_goes_back_to_tcp_without_losing_frames`, in `host`, is expected to fail. A mend must also replace `a_path_that_limits_the_rate_of_udp_is_left_for_tcp`, which requires the link to end.
None shows the slowness of TCP, which takes a kernel that loses packets.
