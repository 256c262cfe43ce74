# An addition to a network undid a later removal

**Found by** an independent test of the clients.

**How it showed.** An office added a carrier, and was paused for a second. A laptop removed the carrier, and got 200. The office woke, and the carrier was back, and won the next private load. One agent did the same with two requests a millisecond apart.

**Cause.** The log says only that a change's serial is taken. If the networks were then not as expected, the client made its change again, although the first might have been enacted. Requests for networks also took no turns.

**Mend.** A change is made again only if exactly one other has come, which shows that ours has lost. After more, it succeeds if the network is as asked, and otherwise answers 409. The ledger could have kept each serial's digest, but that needs new state and a bound on it, for a case that takes two devices at once.

A client makes one change at a time, and the agent takes a network's requests in the order of sending. A deletion lets earlier postings go first. A posting that comes during a deletion may still be offered to nobody, and never to all.

**Test.** `an_addition_whose_answer_is_late_does_not_undo_a_later_removal`.
