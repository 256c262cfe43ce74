# Leads about intake, seals and closes that were ruled out

- **An announcement that is logged late loses saved bids.** It does not: `cheaters_who_log_it_later_cost_no_saved_bid` in the lab checks every promise through that. It could stop bidding, which is [437](bugs/437-an-announcement-that-never-reached-the-log.md).
- **A worker that is stuck in recovery lets the limit on a book grow**, as an outage of the log did in finding 87. The limit grows, but by reading, a worker keeps a fetched sheet only with three sightings. One is honest,
  and each honest incarnation sights one quota at most. So waiting gives a cheater no more sheets to offer. The planted bug `unsighted-sheet-fetched` guards that check.
- **Cheaters keep resetting what proposals allow for a slow log** (finding 80), so that a close moves for ever. By reading, a witness drops it only when four peers have had their say and it can gather no move.
  Two of those are honest. If both report with the same addition there is a move, and if one denies the outage the cheaters could refute it anyway.
- **A one-way cut wears a witness out** (finding 54). By reading, a peer that does not hear the witness echoes no fresh heartbeat, so it has not had its say. One-way cuts did refuse timely bids, which is [438](bugs/438-sightings-lost-at-the-close.md).
