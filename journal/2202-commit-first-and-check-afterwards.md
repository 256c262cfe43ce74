# Commit first, and check afterwards

This is the design and its model. The nodes do not work so yet.

## The problem

A worker decides whether a sheet was in time when its turn comes, and not when it arrived. So a burst, a flood or a few missing cores refuse timely bids and withdrawals.
At an earlier commit, a burst of five times the sheets had 257,000 of 6 million bids refused.

## Options

| option | verdict |
| --- | --- |
| More speed | It moves the limit, and a larger burst still passes it |
| Note each arrival, and seal once the backlog is checked | A flood then delays the seals, and cheaters can choose among sheets for as long as it lasts |
| Fix the set of bytes at the close, and check it after the agreement | Chosen. A flood delays only the results |

## The rules

1. The *door* reads a sheet, charges its bytes and count to the party of its link, journals it, and sights the hash of all its bytes. It checks nothing.
2. Checks and receipts follow as time allows. A book has a checked part, and an unchecked *tail*.
3. At the close the door drains its sockets once, and reads no more. The worker sends a *last word*, which covers all its sightings and names the count of moves.
4. Three counterparts' last words close a worker whose own close has not come.
5. With four counterparts' last words it seals both parts. The tail has what it has read and three have sighted. It gives no receipt after that.
6. An ack needs the bytes and three sightings of each sheet, and no check.
7. After the agreement every worker checks every sheet that it has not checked itself, against the ledger at that height, and drops the invalid ones.
   Checked parts then stand. Tails fill what is left of each party's quota, in order of hash.

**The promise.** A valid sheet of a party within its quota counts if five honest operators read it before their close.
Of five seals one is by such a reader. It has the last words of five operators, of which three are such readers, so it has three sightings.

## What the model showed

`verify/models/tests/tails.rs` searches these rules at four operators with one cheater, a forgery, a sheet over the quota and one move of the close: 16,492 states.
It takes out twelve safeguards one at a time, and each breaks a promise. Four of them were not in the first design.

| first design | what breaks | rule |
| --- | --- | --- |
| Only tails are checked afterwards | A sighting no longer shows that anybody has checked the sheet. A cheater puts a forgery into its *checked* part, and it counts | 7 |
| Three seals close a worker, as today | No seal exists until five have closed. A close by hand at three operators is never agreed | 4 |
| A last sighting like any other | An earlier sighting is lost, so the sealer has too few, and a timely sheet is left out | 3 |
| Last words outlive a move | A sheet that came in the added time is left out | 3 |

"All honest operators" is the wrong condition for the promise when none cheats: five of the seven are enough.
Fewer are not. The model finds a run in which one honest worker of three misses a sheet, and it does not count.

## What the model leaves out

- Time. A paused worker must not drain its sockets long after the close, or it sights late sheets. Its own clock bounds that, as it bounds a receipt today.
- Restarts. A last word must be repeated for a worker that recovers, and recovery must bring back tails. `receipts` is the model to extend.
- Revocations and series. Party seals must list tails too. Sheets that a floor strikes must go before the quota is counted, or a thief's sheets crowd out the owner's.
- The door's own quota bounds what a cheater can call checked: five doors' worth of a party that helps it.
